"""Without damage, an inode that one rank has purged stays deleted after the export of its parent."""

import pytest

from harness import objects
from harness.process import wait_until
from harness.tree import assert_trees_equal


@pytest.mark.parametrize("is_exported", [True, False], ids=["exported", "control"])
@pytest.mark.parametrize("operation", ["replace", "rmdir"])
def test_purged_inode_does_not_return(start_cluster, operation, is_exported):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project/scratch")
        client.write_file("/project/scratch/file", b"scratch")
        client.write_file("/project/result", b"first")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        if operation == "replace":
            pool, purged_inode = cluster.data_pool, client.get_inode("/project/result")
            client.write_file("/project/result.tmp", b"second")
            client.rename("/project/result.tmp", "/project/result")
        else:
            pool, purged_inode = cluster.metadata_pool, client.get_inode("/project/scratch")
            client.remove_tree("/project/scratch")
    with cluster.mount_client() as client:
        if is_exported:
            cluster.pin_directory(client, "/project", 1)
    expected = cluster.snapshot_tree()

    def flush_and_check_purge():
        cluster.flush_journals([0])
        return not objects.list_inode_objects(cluster, pool, purged_inode)

    wait_until(flush_and_check_purge, "rank 0 purges the inode")
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
    assert "data-missing" not in [record["code"] for record in cluster.read_audit_log()]
