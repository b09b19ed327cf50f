"""A cycle of stale claims is cut, although some stages walk along it before the cut."""

import pytest

from harness import damage
from harness.checks import assert_usable
from harness.objects import format_object_name, list_inode_objects

FILE_COUNT = 40
# The MDS splits `inner`, so its backtrace and its entries are in different objects.
SPLIT_CONF = {"mds_bal_split_size": 20, "mds_bal_merge_size": 1, "mds_bal_fragment_interval": 1}


def create_tree(cluster, client, pinned_rank):
    client.make_directories("/outer/inner/project")
    client.write_file("/outer/inner/project/file", b"data")
    for index in range(FILE_COUNT):
        client.write_file(f"/outer/inner/file-{index}", b"data")
    # With a complete journal, only the damaged directory with the lowest key is walked. That is `outer`.
    client.make_directories("/archive")
    if pinned_rank is not None:
        cluster.pin_directory(client, "/outer/inner/project", pinned_rank)
    client.sync_fs()
    cluster.flush_journals()


def swap_directories(client):
    """Moves `outer` below its former subdirectory, and returns the tree."""
    client.rename("/outer/inner", "/archive/inner")
    client.rename("/outer", "/archive/inner/outer")
    return client.snapshot_tree()


def crash_with_renames_in_flight(cluster, pinned_rank):
    """Only the dirfrag of `inner` has stored a rename, and both journals are unreadable."""
    client = cluster.mount_client()
    create_tree(cluster, client, pinned_rank)
    tree = swap_directories(client)
    client.chmod("/archive/inner/file-0", 0o600)
    client.sync_fs()
    cluster.run_mds_command(0, "flush_path", path="/archive/inner/file-0")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for rank in range(cluster.rank_count):
        damage.overwrite_journal(cluster, rank)
    return tree


def delete_three_objects(cluster):
    """`outer` is then in `inner` by its dentry, and `inner` is in `outer` by its files' backtraces."""
    with cluster.mount_client() as client:
        create_tree(cluster, client, None)
        tree = swap_directories(client)
    cluster.fail_flushed_filesystem()
    inodes = [tree[path].inode for path in ("/archive", "/archive/inner", "/archive/inner/outer")]
    assert len(list_inode_objects(cluster, cluster.metadata_pool, inodes[1])) > 1, "`inner` is not split"
    damage.delete_objects(cluster, map(format_object_name, inodes))
    return tree


def assert_all_files_are_recovered(cluster, tree, *options):
    result = cluster.recover_filesystem(*options, expected_code=None)
    assert result.returncode == 0, result.stderr.splitlines()[-1]
    assert "cycle" in {record["code"] for record in cluster.read_audit_log()}
    file_inodes = {entry.inode for entry in tree.values() if not entry.is_directory}
    assert file_inodes <= {entry.inode for entry in assert_usable(cluster).values()}


@pytest.mark.parametrize("options", [(), ("--prefer-dentries",)], ids=["default", "prefer-dentries"])
def test_cycle_above_a_pinned_directory_is_cut(start_cluster, options):
    cluster = start_cluster(ranks=2)
    assert_all_files_are_recovered(cluster, crash_with_renames_in_flight(cluster, pinned_rank=1), *options)


def test_control_cycle_without_a_pinned_directory_is_cut(start_cluster):
    cluster = start_cluster(ranks=2)
    assert_all_files_are_recovered(cluster, crash_with_renames_in_flight(cluster, pinned_rank=None))


def test_cycle_of_lost_dirfrags_is_cut_with_a_complete_journal(start_cluster):
    cluster = start_cluster(conf=SPLIT_CONF)
    assert_all_files_are_recovered(cluster, delete_three_objects(cluster))


def test_control_cycle_of_lost_dirfrags_is_cut_with_a_damaged_journal(start_cluster):
    cluster = start_cluster(conf=SPLIT_CONF)
    tree = delete_three_objects(cluster)
    damage.overwrite_journal(cluster, 0)
    assert_all_files_are_recovered(cluster, tree)
