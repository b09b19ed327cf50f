"""A write to a file whose attributes were lost is stored, and changes no other byte."""

import os

import pytest

from harness import damage
from test_cluster_settings import add_erasure_coded_pool

MIB = 1 << 20
CONTENT = b"x" * 1300


def recover_without_dirfrag(cluster):
    inode = cluster.snapshot_tree("/project")["/project"].inode
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.recover_filesystem()


@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "control"])
def test_overwrite_before_an_emptied_object_keeps_the_last_stripe(start_cluster, is_truncated):
    cluster = start_cluster(osds=3)
    add_erasure_coded_pool(cluster)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"coded", 0)
        client.write_file("/project/file", CONTENT)
        if is_truncated:
            client.write_file("/project/file", b"trailer", 9 * MIB)
            client.sync_fs()
            client.truncate("/project/file", 5 * MIB)
    recover_without_dirfrag(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/file", b"header")
    with cluster.mount_client() as client:
        assert client.read_file("/project/file", 0, len(CONTENT)) == b"header" + CONTENT[6:]


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["whiteout", "control"])
def test_write_to_a_punched_later_object_is_stored(cluster, has_snapshot):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"x" * (7 * MIB))
        client.sync_fs()
        client.truncate("/project/file", 6 * MIB)
        client.truncate("/project/file", 8 * MIB)
        if has_snapshot:
            client.mkdir("/project/.snap/daily", 0o755)
        descriptor = client.open("/project/file", os.O_WRONLY)
        client.fallocate(descriptor, 4 * MIB, 4 * MIB, 3)  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
        client.close(descriptor)
    recover_without_dirfrag(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/file", b"appended", 4 * MIB)
    with cluster.mount_client() as client:
        assert client.read_file("/project/file", 4 * MIB, 8) == b"appended"
