"""Backtraces that an MDS wrote to a secondary data pool are evidence wherever the file has moved."""

import pytest

from harness import damage
from harness.mds_map import attach_data_pool
from harness.tree import DATA_FIELDS, assert_trees_equal

POOL_CASES = pytest.mark.parametrize("uses_secondary_pool", [True, False], ids=["secondary-pool", "control"])


def create_tree(cluster, uses_secondary_pool):
    attach_data_pool(cluster, "bulk")
    with cluster.mount_client() as client:
        client.make_directories("/bulk/run1")
        client.make_directories("/results")
        if uses_secondary_pool:
            client.setxattr("/bulk", "ceph.dir.layout.pool", b"bulk", 0)
        client.write_file("/bulk/output", b"output")
        client.write_file("/results/report", b"report")
    cluster.flush_journals()


@POOL_CASES
@pytest.mark.parametrize("destination", ["/results", "/bulk/run2"])
def test_renames_after_a_metadata_backup_are_restored(cluster, uses_secondary_pool, destination):
    create_tree(cluster, uses_secondary_pool)
    cluster.fail_flushed_filesystem()
    backup_path = cluster.directory / "metadata.export"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", backup_path)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        if destination == "/bulk/run2":
            client.rename("/bulk/run1", destination)
        client.rename("/bulk/output", f"{destination}/output")
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", backup_path)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
