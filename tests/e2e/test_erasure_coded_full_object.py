"""An overwrite keeps the last stripe of a full object whose size is no multiple of the stripe width."""

import os
import random

import pytest

from harness import damage
from test_cluster_settings import add_erasure_coded_pool
from test_erasure_coded_last_object import PUNCH_HOLE, truncate_and_wait

OBJECT_SIZE = 4 << 20
LAST_STRIPE_SIZE = OBJECT_SIZE % (3 * 4096)
CONTENT = random.Random(0).randbytes(3 * OBJECT_SIZE + 100)


@pytest.fixture
def coded_cluster(start_cluster):
    cluster = start_cluster(osds=4)
    add_erasure_coded_pool(cluster, data_chunk_count=3)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"coded", 0)
    return cluster


def punch_object(client, path, index):
    descriptor = client.open(path, os.O_WRONLY)
    client.fallocate(descriptor, index * OBJECT_SIZE, OBJECT_SIZE, PUNCH_HOLE)
    client.close(descriptor)


def is_overwrite_exact(cluster, path, content, offset):
    with cluster.mount_client() as client:
        assert client.lstat(path).st_size == len(content)
        client.write_file(path, b"header", offset)
    with cluster.mount_client() as client:
        return client.read_file(path) == content[:offset] + b"header" + content[offset + 6 :]


def test_overwrite_of_a_file_with_a_whiteout_and_lost_attributes(coded_cluster):
    cluster = coded_cluster
    with cluster.mount_client() as client:
        client.write_file("/project/punched", CONTENT)
        client.write_file("/project/truncated", CONTENT[: 2 * OBJECT_SIZE])
        client.sync_fs()
        client.mkdir("/project/.snap/daily", 0o755)
        # Only the whiteout keeps the truncate_seq of this truncation.
        truncate_and_wait(client, "/project/truncated", OBJECT_SIZE + 100)
        punch_object(client, "/project/truncated", 1)
        punch_object(client, "/project/punched", 1)
        directory_inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()
    punched = CONTENT[:OBJECT_SIZE] + bytes(OBJECT_SIZE) + CONTENT[2 * OBJECT_SIZE :]
    assert is_overwrite_exact(cluster, "/project/truncated", CONTENT[:OBJECT_SIZE], OBJECT_SIZE)
    assert is_overwrite_exact(cluster, "/project/punched", punched, OBJECT_SIZE - LAST_STRIPE_SIZE)


def test_overwrite_of_a_grown_file_with_unreferenced_data(coded_cluster):
    cluster = coded_cluster
    content = CONTENT[:OBJECT_SIZE]
    client = cluster.mount_client()
    descriptor = client.open("/project/table", os.O_CREAT | os.O_WRONLY, 0o644)
    client.write(descriptor, content, 0)
    client.sync_fs()
    inode = client.get_inode("/project/table")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.open_pool("coded").write_full(f"{inode:x}.00000001", b"appended")
    cluster.open_pool("coded").write_full(f"{inode:x}.40000000", b"beyond max_file_size")
    cluster.recover_filesystem()
    assert "data-unreferenced" in [record["code"] for record in cluster.read_audit_log()]
    content += b"appended"
    assert is_overwrite_exact(cluster, "/project/table", content, OBJECT_SIZE - LAST_STRIPE_SIZE)
