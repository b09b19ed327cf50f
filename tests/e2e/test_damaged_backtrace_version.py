"""A backtrace whose version is ignored as implausible must be rewritten, since a scrub rejects it."""

import pytest

from harness.checks import assert_scrub_clean
from harness.objects import format_object_name

# Bits 48 to 55 of the first entry's version, if its name has 4 bytes.
VERSION_BYTE_OFFSET = 46
ENTRY_SIZE = 30


@pytest.mark.parametrize("index,mask", [(0, 16), (1, 16), (0, 0)], ids=["damaged", "ancestor", "control"])
def test_implausible_backtrace_version_is_rewritten(cluster, index, mask):
    with cluster.mount_client() as client:
        client.make_directories("/home")
        client.write_file("/home/file", b"data")
        object_name = format_object_name(client.get_inode("/home/file"))
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)
    backtrace = bytearray(pool.get_xattr(object_name, "parent"))
    backtrace[VERSION_BYTE_OFFSET + index * ENTRY_SIZE] ^= mask
    pool.set_xattr(object_name, "parent", bytes(backtrace))
    cluster.recover_filesystem()
    assert_scrub_clean(cluster)
