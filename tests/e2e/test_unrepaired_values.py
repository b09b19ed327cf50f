"""A damaged value that the MDS rejects later must be repaired."""

import pytest

from harness import damage
from harness.checks import assert_scrub_clean
from harness.objects import format_object_name, read_omap

MDSDIR_INODE = 0x100
STRIPE_COUNT_OFFSET = 86


@pytest.mark.parametrize("inode", [MDSDIR_INODE, 1], ids=["mdsdir", "control-root"])
def test_corrupt_backtrace_of_a_base_inode_is_rewritten(cluster, inode):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    damage.corrupt_backtrace(cluster, inode, cluster.metadata_pool)
    cluster.recover_filesystem()
    assert_scrub_clean(cluster)


@pytest.mark.parametrize("mask", [1, 0], ids=["damaged", "control"])
def test_files_can_be_created_below_a_directory_with_a_partial_layout(cluster, mask):
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    object_name = format_object_name(1)
    value = bytearray(read_omap(cluster.open_pool(cluster.metadata_pool), object_name)["project_head"])
    value[STRIPE_COUNT_OFFSET] ^= mask
    damage.set_omap_value(cluster, object_name, "project_head", bytes(value))
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.write_file("/project/file", b"data")
