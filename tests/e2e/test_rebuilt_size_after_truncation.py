"""A file without holes that was truncated gains no zeros when its size is rebuilt."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible

MIB = 1 << 20


def truncate_and_wait(client, size):
    client.truncate("/project/file", size)
    client.read_file("/project/file", 0, 1)  # A read waits until the MDS has truncated the objects.


def recover_without_dirfrag(cluster):
    inode = cluster.snapshot_tree("/project")["/project"].inode
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.recover_filesystem()


@pytest.mark.parametrize("size", [4 * MIB, 4 * MIB + 5], ids=["stripe-unit-boundary", "control"])
def test_striped_file_keeps_its_size(cluster, size):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.stripe_count", b"4", 0)
        client.write_file("/project/file", b"x" * (20 * MIB))
        client.sync_fs()
        truncate_and_wait(client, size)
    recover_without_dirfrag(cluster)
    assert cluster.snapshot_tree()["/project/file"].size == size


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "control"])
def test_file_that_the_mount_has_rewritten_keeps_its_size(cluster, is_truncated):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"x" * (10 * MIB))
        client.sync_fs()
        if is_truncated:
            truncate_and_wait(client, 5 * MIB)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/file").write_bytes(b"new content")
    cluster.recover_filesystem()
    recover_without_dirfrag(cluster)
    assert cluster.snapshot_tree()["/project/file"].size == len(b"new content")
