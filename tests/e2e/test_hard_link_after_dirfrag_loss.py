"""A hard link that was created after its dirfrag's loss must keep its name against the lost file."""

import pytest

from harness import damage
from harness.objects import format_object_name
from test_clock_offset import mount_client_with_offset
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object
from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("is_stored", [True, False], ids=["stored", "journaled"])
@pytest.mark.parametrize("name", ["notes", "notes-2"], ids=["reused-name", "control-other-name"])
def test_new_hard_link_keeps_its_name(cluster, name, is_stored):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/original", b"new notes")
        client.link("/original", f"/project/{name}")
    if is_stored:
        cluster.fail_flushed_filesystem()
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    cluster.recover_filesystem()
    entry = cluster.snapshot_tree()[f"/project/{name}"]
    assert (entry.content, entry.nlink) == (b"new notes", 2)


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "not-scrubbed"])
def test_replaced_link_of_a_restored_pool_loses_its_name(start_cluster, is_scrubbed):
    """The link's timestamp and its dirfrag's object are both later than the backtrace of its successor."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/original", b"old notes")
        object_name = format_object_name(client.get_inode("/project"))
    with mount_client_with_offset(cluster, 3600) as client:
        client.link("/original", "/project/notes")
    cluster.fail_flushed_filesystem()
    dump_path = cluster.directory / "pool-dump"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", dump_path)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/temporary", b"new notes")
        client.rename("/project/temporary", "/project/notes")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", dump_path)
    if is_scrubbed:
        deep_scrub_object(cluster, cluster.metadata_pool, object_name)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree("/project")["/project/notes"].content == b"new notes"
