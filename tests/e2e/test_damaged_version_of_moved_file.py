"""A damaged version in a moved file's former dentry must not beat its dentry on another rank."""

import pytest

from harness.tree import assert_trees_equal
from test_damaged_inode_fields import VERSION_OFFSET
from test_damaged_values import flip_dentry_bits


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_damaged_version_does_not_revert_a_move_between_ranks(start_cluster, mask):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank, directory in enumerate(("/archive", "/incoming")):
            client.make_directories(f"{directory}/keep")
            cluster.pin_directory(client, directory, rank)
        client.write_file("/incoming/file", b"contents", mode=0o666)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/incoming/file", "/archive/file")
        client.chmod("/archive/file", 0o600)
    expected = cluster.snapshot_tree()
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_dentry_bits(cluster, expected["/incoming"].inode, "file", VERSION_OFFSET, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
