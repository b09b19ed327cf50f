"""A deep scrub replaces an object's last writer and log version, which two guards rely on."""

import pytest

from harness.mds_map import attach_data_pool
from harness.objects import format_object_name
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object
from test_forged_backtraces import HIGH_VERSION, OTHER_POOL, ROOT_INODE, encode_backtrace
from test_outside_writes import create_damaged_filesystem

pytestmark = pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])


def test_write_after_the_plan_is_kept(start_cluster, is_scrubbed):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    object_name = format_object_name(create_damaged_filesystem(cluster)["/lost/file"].inode, 1)
    cluster.run_nsrebuild("plan")
    cluster.open_pool(cluster.data_pool).write(object_name, b"-appended", 1)
    if is_scrubbed:
        deep_scrub_object(cluster, cluster.data_pool, object_name)
    if "stale" in cluster.run_nsrebuild("publish", "--yes", "--keep-offline", expected_code=None).stderr:
        cluster.fail_filesystem()
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/lost/file")[-12:] == b"dat-appended"


def test_backtrace_of_a_client_moves_no_directory(start_cluster, is_scrubbed):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    attach_data_pool(cluster, OTHER_POOL)
    with cluster.mount_client() as client:
        client.make_directories("/owner/private", 0o700)
        client.make_directories("/other", 0o700)
        client.setxattr("/other", "ceph.dir.layout.pool", OTHER_POOL.encode(), 0)
        client.write_file("/other/file", b"data")
        inode = client.get_inode("/other/file")
        ancestors = [
            (client.get_inode("/owner/private"), b"file", 1),
            (client.get_inode("/other"), b"taken", HIGH_VERSION),
            (ROOT_INODE, b"other", 1),
        ]
    cluster.fail_flushed_filesystem()
    pool, object_name = cluster.open_pool(OTHER_POOL), format_object_name(inode)
    pool_id = cluster.connect_rados().pool_lookup(OTHER_POOL)
    pool.set_xattr(object_name, "parent", encode_backtrace(inode, ancestors, pool_id))
    pool.write(object_name, b"a", 1)  # A partial write clears the data digest.
    if is_scrubbed:
        deep_scrub_object(cluster, OTHER_POOL, object_name)
    cluster.recover_filesystem()
    assert "/owner/private" in list(cluster.snapshot_tree()), cluster.read_audit_log()
