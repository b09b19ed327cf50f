"""Without damage, the layout in the journal must not lose to the older `layout` xattr."""

import pytest

from harness.tree import assert_trees_equal, exclude_subtree

MEBIBYTE = 1 << 20


@pytest.mark.parametrize("size", [5 * MEBIBYTE, 6 * MEBIBYTE], ids=["fits-former-layout", "control"])
def test_preallocated_file_keeps_its_journaled_layout(cluster, size):
    with cluster.mount_client() as client:
        client.write_file("/image")
        client.sync_fs()
        cluster.flush_journals()
        layout = f"stripe_unit={MEBIBYTE} object_size={MEBIBYTE}"
        client.setxattr("/image", "ceph.file.layout", layout.encode(), 0)
        client.truncate("/image", size)
        client.write_file("/image", b"a" * MEBIBYTE + b"b" * MEBIBYTE)
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected)
