"""In an erasure-coded pool, an overwrite keeps the end of an object that lacks the file's truncate_seq."""

import os
import random

import pytest

from harness import damage
from test_cluster_settings import add_erasure_coded_pool

MIB = 1 << 20
CONTENT = random.Random(0).randbytes(1300)
PUNCH_HOLE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
# The offset of CONTENT, which is the last data of each file.
CONTENT_OFFSETS = {"striped": 0, "trailing-hole": 4 * MIB, "whiteout": 0, "control": 0}


@pytest.fixture
def coded_cluster(start_cluster):
    cluster = start_cluster(osds=3)
    add_erasure_coded_pool(cluster)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"coded", 0)
    return cluster


def truncate_and_wait(client, path, size):
    client.sync_fs()
    client.truncate(path, size)
    client.read_file(path, 0, 1)  # A read waits until the MDS has truncated the objects.


def create_sparse_files(client):
    client.write_file("/project/striped", b"")
    client.setxattr("/project/striped", "ceph.file.layout.stripe_count", b"4", 0)
    for name, offset in CONTENT_OFFSETS.items():
        client.write_file(f"/project/{name}", CONTENT, offset)
    client.write_file("/project/striped", b"trailer", 40 * MIB)
    truncate_and_wait(client, "/project/striped", 20 * MIB)
    client.truncate("/project/trailing-hole", 20 * MIB)
    truncate_and_wait(client, "/project/trailing-hole", 16 * MIB)
    client.write_file("/project/trailing-hole", b"header")
    client.write_file("/project/whiteout", b"x" * (4 * MIB), 4 * MIB)
    client.sync_fs()
    client.mkdir("/project/.snap/daily", 0o755)
    descriptor = client.open("/project/whiteout", os.O_WRONLY)
    client.fallocate(descriptor, 4 * MIB, 4 * MIB, PUNCH_HOLE)
    client.close(descriptor)


def list_damaged_files(cluster, content_offsets):
    """Overwrites the start of CONTENT in each path, and returns those in which another byte changes."""
    with cluster.mount_client() as client:
        for path, offset in content_offsets.items():
            client.write_file(path, b"header", offset)
    with cluster.mount_client() as client:
        return [
            path
            for path, offset in content_offsets.items()
            if client.read_file(path)[offset:] != b"header" + CONTENT[6:]
        ]


@pytest.mark.parametrize("is_restarted", [False, True], ids=["one-job", "restarted-before-reopening"])
def test_overwrite_of_a_sparse_file_with_lost_attributes(coded_cluster, is_restarted):
    cluster = coded_cluster
    with cluster.mount_client() as client:
        create_sparse_files(client)
        directory_inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    if is_restarted:
        cluster.run_nsrebuild("recover", "--yes", "--keep-offline")
    cluster.recover_filesystem(*(["--restart"] if is_restarted else []))
    offsets = {f"/project/{name}": offset for name, offset in CONTENT_OFFSETS.items()}
    assert list_damaged_files(cluster, offsets) == []
    with cluster.mount_client() as client:
        assert client.read_file("/project/.snap/daily/whiteout") == CONTENT.ljust(4 * MIB, b"\0") + b"x" * (
            4 * MIB
        )


def test_overwrite_of_a_grown_file_with_unreferenced_data(coded_cluster):
    cluster = coded_cluster
    client = cluster.mount_client()
    descriptor = client.open("/project/table", os.O_CREAT | os.O_WRONLY, 0o644)
    client.sync_fs()
    client.write(descriptor, CONTENT, 0)
    client.fsync(descriptor, 1)  # fdatasync does not send the size to the MDS.
    foreign_name = f"{client.get_inode('/project/table'):x}.40000000"  # Beyond max_file_size.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.open_pool("coded").write_full(foreign_name, b"foreign")
    cluster.recover_filesystem()
    assert "data-unreferenced" in [record["code"] for record in cluster.read_audit_log()]
    assert list_damaged_files(cluster, {"/project/table": 0}) == []
    assert cluster.open_pool("coded").read(foreign_name) == b"foreign"


def test_overwrite_of_a_sparse_file_in_lost_found(coded_cluster):
    cluster = coded_cluster
    with cluster.mount_client() as client:
        client.write_file("/project/file", CONTENT)
        client.write_file("/project/file", b"trailer", 9 * MIB)
        truncate_and_wait(client, "/project/file", 5 * MIB)
        directory_inode, inode = client.get_inode("/project"), client.get_inode("/project/file")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    for pool in ("coded", "cephfs_data"):
        cluster.open_pool(pool).rm_xattr(f"{inode:x}.00000000", "parent")
    cluster.recover_filesystem()
    (path,) = (path for path, entry in cluster.snapshot_tree().items() if entry.inode == inode)
    assert path.startswith("/lost+found/")
    assert list_damaged_files(cluster, {path: 0}) == []
