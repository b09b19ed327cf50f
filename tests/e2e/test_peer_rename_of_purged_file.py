"""The source rank's journal still has the move of a file that the destination rank has since purged."""

import pytest

from harness import damage, objects
from harness.losses import read_findings
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, exclude_subtree


@pytest.mark.parametrize(
    ("is_replaced", "is_dirfrag_lost"),
    [(True, True), (False, False), (True, False)],
    ids=["replaced-and-dirfrag-lost", "removed", "control"],
)
def test_purged_file_does_not_take_its_former_name(start_cluster, is_replaced, is_dirfrag_lost):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank, directory in enumerate(("/archive", "/incoming")):
            client.make_directories(f"{directory}/keep")
            cluster.pin_directory(client, directory, rank)
        client.write_file("/incoming/file", b"first")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.walk_tree()
        purged_inode = client.get_inode("/incoming/file")
        client.rename("/incoming/file", "/archive/current")
        client.sync_fs()
        client.unlink("/archive/current")
        if is_replaced:
            client.write_file("/archive/current", b"second")
    expected = cluster.snapshot_tree()

    def flush_and_check_purge():
        cluster.flush_journals([0])
        return not objects.list_inode_objects(cluster, cluster.data_pool, purged_inode)

    wait_until(flush_and_check_purge, "rank 0 purges the file")
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    if is_dirfrag_lost:
        damage.delete_dirfrags(cluster, expected["/archive"].inode)
    cluster.recover_filesystem()
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected, DATA_FIELDS)


def test_renamed_file_that_has_lost_its_object_is_reported_at_its_new_path(start_cluster):
    """Only the source rank's journal has the file, and it no longer asks for the backtrace."""
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank, directory in enumerate(("/archive", "/incoming")):
            client.make_directories(f"{directory}/keep")
            cluster.pin_directory(client, directory, rank)
        client.write_file("/incoming/file", b"first")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        inode = client.get_inode("/incoming/file")
        client.chmod("/incoming/file", 0o640)
        client.rename("/incoming/file", "/archive/current")
        client.chmod("/incoming/keep", 0o750)
        client.sync_fs()
        cluster.run_mds_command(1, "flush_path", path="/incoming/keep")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_objects(cluster, [objects.format_object_name(inode)], cluster.data_pool)
    cluster.recover_filesystem()
    records = [
        record
        for record in read_findings(cluster)
        if "/archive/current" in (record.get("path"), record.get("previous_path"))
    ]
    assert {record["severity"] for record in records} - {"repaired"}, "the file vanishes with no finding"
