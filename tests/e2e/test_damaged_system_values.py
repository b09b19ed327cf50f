"""One bit of a journal header or of the snap table is flipped, and intact journal events contradict it."""

import struct

import pytest

from harness.objects import read_object

EXPIRE_POSITION_OFFSET = 37
WRITE_POSITION_OFFSET = 53
LAST_SNAP_OFFSET = 14


def flip_object_bits(cluster, object_name, offset, mask):
    pool = cluster.open_pool(cluster.metadata_pool)
    data = bytearray(read_object(pool, object_name))
    struct.pack_into("<Q", data, offset, struct.unpack_from("<Q", data, offset)[0] ^ mask)
    pool.write_full(object_name, bytes(data))


@pytest.mark.parametrize("mask", [1 << 16, 0], ids=["damaged", "control"])
def test_expire_position_inside_an_entry_discards_no_readable_entry(cluster, mask):
    with cluster.mount_client() as client:
        for index in range(100):
            client.symlink("target", f"/link{index}")
    expected = sorted(cluster.snapshot_tree())
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    # An MDS updates the header every 5 s. This sets the write position that it would have stored.
    pool = cluster.open_pool(cluster.metadata_pool)
    write_position = (4 << 20) + pool.stat("200.00000001")[0]
    pool.write("200.00000000", struct.pack("<Q", write_position), WRITE_POSITION_OFFSET)
    flip_object_bits(cluster, "200.00000000", EXPIRE_POSITION_OFFSET, mask)
    cluster.recover_filesystem()
    assert sorted(cluster.snapshot_tree()) == expected


@pytest.mark.parametrize("mask", [1 << 8, 0], ids=["damaged", "control"])
def test_damaged_last_snap_does_not_duplicate_a_journaled_snapshot(cluster, mask):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"version 1")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/daily", 0o755)
        client.write_file("/project/file", b"version 2")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_object_bits(cluster, "mds_snaptable", LAST_SNAP_OFFSET, mask)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.list_directory("/project/.snap") == ["daily"]
        assert client.read_file("/project/.snap/daily/file") == b"version 1"
