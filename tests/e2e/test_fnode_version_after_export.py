"""A damaged fnode version must not cancel a journaled entry of a directory that was exported afterwards."""

import pytest

from harness.tree import assert_trees_equal
from test_damaged_fnode_version import flip_fnode_version_bits


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_journaled_symlink_survives_an_export(start_cluster, mask):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project/run")
        client.write_file("/project/run/old", b"old")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.symlink("old", "/project/run/latest")
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/project", 1)
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_fnode_version_bits(cluster, expected["/project/run"].inode, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
