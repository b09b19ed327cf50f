"""A damaged fnode version must not cancel a journaled entry of a directory that was exported afterwards."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.tree import assert_trees_equal
from test_damaged_fnode_version import flip_fnode_version_bits


def crash_after_export(cluster):
    """Rank 0 journals a symlink, and exports its directory to rank 1. Returns the tree."""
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
    return expected


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_journaled_symlink_survives_an_export(start_cluster, mask):
    cluster = start_cluster(ranks=2)
    expected = crash_after_export(cluster)
    flip_fnode_version_bits(cluster, expected["/project/run"].inode, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_symlink_is_kept_or_reported_if_the_import_is_lost(start_cluster, mask):
    cluster = start_cluster(ranks=2)
    expected = crash_after_export(cluster)
    damage.delete_journal(cluster, 1)
    flip_fnode_version_bits(cluster, expected["/project/run"].inode, mask)
    cluster.recover_filesystem()
    path = "/project/run/latest"
    is_kept = path in cluster.snapshot_tree()
    assert is_kept or list_path_findings(cluster, path), "the symlink is absent and has no finding"
