"""A damaged version in a moved file's former dentry must not beat its dentry on another rank."""

import pytest

from harness.tree import assert_trees_equal, exclude_subtree
from test_damaged_inode_fields import VERSION_OFFSET
from test_damaged_values import flip_dentry_bits


@pytest.mark.parametrize("variant", ["chmod", "unlink", "control"])
def test_damaged_version_does_not_revert_a_move_between_ranks(start_cluster, variant):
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
        if variant == "unlink":
            client.unlink("/archive/file")
    expected = cluster.snapshot_tree()
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if variant != "control":
        flip_dentry_bits(cluster, expected["/incoming"].inode, "file", VERSION_OFFSET, 1 << 20)
    cluster.recover_filesystem()
    tree = cluster.snapshot_tree()
    # A removed file that the MDS had not purged yet goes to lost+found.
    assert_trees_equal(exclude_subtree(tree) if variant == "unlink" else tree, expected)
