"""A deleted file's only surviving object is the backtrace in a pool that its layout named earlier."""

import pytest

from harness import damage, objects
from harness.mds_map import attach_data_pool
from harness.tree import find_paths


@pytest.mark.parametrize("own_object", ["lost", "intact"])
def test_inode_with_a_backtrace_in_its_old_pool_is_reachable(cluster, own_object):
    attach_data_pool(cluster, "old_data")
    with cluster.mount_client() as client:
        client.mkdir("/directory", 0o755)
        client.setxattr("/directory", "ceph.dir.layout.pool", b"old_data", 0)
        client.write_file("/directory/file")
        client.setxattr("/directory/file", "ceph.file.layout.pool", cluster.data_pool.encode(), 0)
        inode = client.get_inode("/directory/file")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.open("/directory/file", 0)  # The MDS does not purge an open file.
    client.unlink("/directory/file")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    object_name = objects.format_object_name(inode)
    assert objects.read_backtrace_bytes(cluster.open_pool("old_data"), object_name)
    if own_object == "lost":
        damage.delete_objects(cluster, [object_name], cluster.data_pool)

    cluster.recover_filesystem()

    assert len(find_paths(cluster.snapshot_tree(), inode)) == 1
