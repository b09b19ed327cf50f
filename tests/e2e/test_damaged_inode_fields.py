"""One bit of a stored inode is flipped, and intact evidence contradicts the new value."""

import random
import struct

import pytest

from harness import damage
from harness.mds_map import attach_data_pool
from harness.objects import format_object_name, read_omap

# Offsets in a primary dentry whose layout has no RADOS namespace and that has no client range.
STRIPE_COUNT_OFFSET = 86
OBJECT_SIZE_OFFSET = 90
POOL_OFFSET = 94
VERSION_OFFSET = 332
CONTENT = random.Random(0).randbytes(18 << 20)


def flip_dentry_bits(cluster, name, offset, mask):
    """`name` is an entry of the root directory."""
    object_name, key = format_object_name(1), f"{name}_head"
    value = bytearray(read_omap(cluster.open_pool(cluster.metadata_pool), object_name)[key])
    struct.pack_into("<I", value, offset, struct.unpack_from("<I", value, offset)[0] ^ mask)
    damage.set_omap_value(cluster, object_name, key, bytes(value))


@pytest.mark.parametrize(
    ("offset", "mask"),
    [(OBJECT_SIZE_OFFSET, 1 << 23), (STRIPE_COUNT_OFFSET, 2), (POOL_OFFSET, 1), (POOL_OFFSET, 0)],
    ids=["object-size", "stripe-count", "pool", "control"],
)
def test_layout_xattr_and_objects_overrule_a_damaged_layout(cluster, offset, mask):
    attach_data_pool(cluster, "second_data")
    with cluster.mount_client() as client:
        client.write_file("/file")
        client.setxattr("/file", "ceph.file.layout.stripe_unit", b"1048576", 0)
        client.write_file("/file", CONTENT)
        object_name = format_object_name(client.get_inode("/file"))
    cluster.fail_flushed_filesystem()
    expected_xattr = cluster.open_pool(cluster.data_pool).get_xattr(object_name, "layout")
    flip_dentry_bits(cluster, "file", offset, mask)
    cluster.recover_filesystem()
    assert cluster.open_pool(cluster.data_pool).get_xattr(object_name, "layout") == expected_xattr
    with cluster.mount_client() as client:
        is_content_intact = client.read_file("/file") == CONTENT
    assert is_content_intact


@pytest.mark.parametrize(
    ("mask", "uses_recover"),
    [(1 << 20, True), (1 << 20, False), (0, True)],
    ids=["damaged", "control-stock-replay", "control-intact"],
)
def test_damaged_version_does_not_cancel_an_intact_journal(cluster, mask, uses_recover):
    with cluster.mount_client() as client:
        client.write_file("/draft", b"data", mode=0o666)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/draft", 0o600)
        client.rename("/draft", "/final")
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_dentry_bits(cluster, "draft", VERSION_OFFSET, mask)
    if uses_recover:
        cluster.recover_filesystem()
    else:
        cluster.replay_journals()
    assert {path: entry.mode for path, entry in cluster.snapshot_tree().items()} == {
        path: entry.mode for path, entry in expected.items()
    }
