"""A deep scrub becomes the last writer of object 0, so that an append looks like an earlier inode's bytes."""

import time

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import FIRST_USER_INODE, format_object_name, read_object
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object
from test_snapshot_access import OWNER_UID


def recover_appended_file(start_cluster, is_scrubbed):
    """Returns the cluster. A journal reset has discarded the new size of /log."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        client.write_file("/log", b"one")
        client.chown("/log", OWNER_UID, OWNER_UID)
        object_name = format_object_name(client.get_inode("/log"))
    cluster.flush_journals()
    time.sleep(2)  # The append must be in a later second than the stored ctime.
    with cluster.mount_client() as client:
        client.write_file("/log", b"two", 3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.replay_journals()
    cluster.fail_flushed_filesystem()
    if is_scrubbed:
        deep_scrub_object(cluster, cluster.data_pool, object_name)
    cluster.recover_filesystem()
    return cluster


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])
def test_append_is_restored_after_a_journal_reset(start_cluster, is_scrubbed):
    """The scrubbed bytes may be an earlier inode's, so only root may read them."""
    cluster = recover_appended_file(start_cluster, is_scrubbed)
    entry = cluster.snapshot_tree()["/log"]
    assert entry.content == b"onetwo"
    assert (entry.uid, entry.mode) == ((0, 0o600) if is_scrubbed else (OWNER_UID, 0o644))
    assert ("inode-reused" in list_path_findings(cluster, "/log")) == is_scrubbed


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])
def test_appended_bytes_survive_the_next_append(start_cluster, is_scrubbed):
    cluster = recover_appended_file(start_cluster, is_scrubbed)
    with cluster.mount_client() as client:
        client.write_file("/log", b"new", client.lstat("/log").st_size)
    contents = [entry.content for entry in cluster.snapshot_tree().values() if entry.content]
    assert any(b"two" in content for content in contents), f"no file has the appended bytes: {contents}"


def test_append_is_restored_after_a_rollback_of_the_journal(start_cluster):
    """Only the journal has changed since the flush, so this equals a rollback of the metadata pool."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        client.write_file("/log", b"one")
        object_name = format_object_name(client.get_inode("/log"))
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    older_objects = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    time.sleep(2)  # The append must be in a later second than the stored ctime.
    with cluster.mount_client() as client:
        client.write_file("/log", b"two", 3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for name, data in older_objects.items():
        pool.write_full(name, data)
    deep_scrub_object(cluster, cluster.data_pool, object_name)

    cluster.recover_filesystem()

    assert read_object(cluster.open_pool(cluster.data_pool), object_name) == b"onetwo"
    content = cluster.snapshot_tree()["/log"].content
    assert content == b"onetwo" or "data-unreferenced" in list_path_findings(cluster, "/log")
    assert content == b"onetwo", f"the append stays beyond the file's size: {content}"


def test_scrubbed_leftover_is_not_given_to_the_owner(start_cluster):
    """An ordinary crash leaves the same object and dentry as above: see test_leftover_objects.py."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    object_name = format_object_name(FIRST_USER_INODE)
    cluster.open_pool(cluster.data_pool).write(object_name, b"...two")
    with cluster.mount_client() as client:
        client.write_file("/log", b"one")
    time.sleep(2)  # The backtrace sets the object's mtime.
    cluster.fail_flushed_filesystem()
    deep_scrub_object(cluster, cluster.data_pool, object_name)

    cluster.recover_filesystem()

    entry = cluster.snapshot_tree()["/log"]
    assert (entry.inode, entry.content) == (FIRST_USER_INODE, b"one")
    assert object_name in list_path_findings(cluster, "/log")["data-unreferenced"]["detail"]
    assert read_object(cluster.open_pool(cluster.data_pool), object_name) == b"onetwo"
