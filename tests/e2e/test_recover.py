"""The main job on trees that a real MDS wrote: lost journals and dirfrags on four ranks, and no damage."""

import pytest

from harness import damage, objects
from harness.checks import assert_usable
from harness.process import wait_until
from harness.tree import DATA_FIELDS, LOST_AND_FOUND, assert_trees_equal, exclude_subtree, select_subtree
from harness.workload import FRAGMENTING_CONF, create_pinned_roots, run_workload

RANK_COUNT = 4
LOST_JOURNAL_RANKS = [1, 2]


def create_files(filesystem, root):
    for directory, file_count in [
        ("intact", 5),
        ("lost", 5),
        ("lost/nested", 5),
        ("lost/nested/intact", 5),
        ("old-name", 5),
        ("fragmented", 100),
    ]:
        filesystem.make_directories(f"{root}/{directory}")
        for index in range(file_count):
            path = f"{root}/{directory}/f{index}"
            filesystem.write_file(path, path.encode() * (index + 1), mode=0o640)
            filesystem.chown(path, 1000 + index, 2000)
    filesystem.write_file(f"{root}/lost/sparse", b"third object", offset=9 << 20)
    filesystem.write_file(f"{root}/lost/empty")


def build_flushed_tree(cluster, client):
    create_pinned_roots(cluster, client)
    for rank in range(RANK_COUNT):
        client.call_function(create_files, f"/r{rank}")
        wait_until(
            lambda: len(cluster.run_mds_command(rank, "dirfrag ls", path=f"/r{rank}/fragmented")) > 1,
            "the directory is split",
        )
    client.sync_fs()
    cluster.flush_journals()
    # Renaming a directory leaves the backtraces of its files stale.
    for rank in range(RANK_COUNT):
        client.rename(f"/r{rank}/old-name", f"/r{rank}/lost/new-name")
    client.sync_fs()
    cluster.flush_journals()


def make_unflushed_changes(client):
    """Returns the tree that the surviving evidence determines, and the files that belong in lost+found."""
    expected, lost_files = client.snapshot_tree(), []
    for rank in range(RANK_COUNT):
        root, next_rank = f"/r{rank}", (rank + 1) % RANK_COUNT
        client.make_directories(f"{root}/created")
        client.write_file(f"{root}/created/file", root.encode())
        created = client.snapshot_tree(f"{root}/created")
        if rank in LOST_JOURNAL_RANKS:
            lost_files.append(created[f"{root}/created/file"])
        else:
            expected.update(created)
        for source, destination, destination_rank in [
            (f"{root}/intact/f0", f"{root}/intact/renamed", rank),
            (f"{root}/intact/f1", f"{root}/lost/moved-in", rank),
            (f"{root}/lost/nested/f2", f"{root}/intact/moved-out", rank),
            (f"{root}/intact/f3", f"/r{next_rank}/intact/from-rank-{rank}", next_rank),
        ]:
            client.rename(source, destination)
            # The source rank's journal names the destination in its rollback record.
            if destination_rank not in LOST_JOURNAL_RANKS or rank not in LOST_JOURNAL_RANKS:
                expected[destination] = expected.pop(source)
    client.sync_fs()
    return expected, lost_files


def damage_filesystem(cluster, tree):
    damage.overwrite_journal(cluster, LOST_JOURNAL_RANKS[0])
    damage.overwrite_journal(cluster, LOST_JOURNAL_RANKS[1], include_header=True)
    for rank in range(RANK_COUNT):
        damage.delete_dirfrags(cluster, tree[f"/r{rank}/lost"].inode, tree[f"/r{rank}/lost/nested"].inode)
        fragments = objects.list_inode_objects(
            cluster, cluster.metadata_pool, tree[f"/r{rank}/fragmented"].inode
        )
        assert len(fragments) > 2
        damage.delete_objects(cluster, fragments[-1:])


@pytest.mark.parametrize("agent_count", [0, 3])
def test_recovers_from_lost_journals_and_dirfrags(start_cluster, agent_count):
    conf = {"mds_bal_split_size": 50, "mds_bal_merge_size": 1, "mds_bal_fragment_interval": 1}
    cluster = start_cluster(ranks=RANK_COUNT, standbys=2, osds=2, conf=conf)
    client = cluster.mount_client()
    build_flushed_tree(cluster, client)
    expected, lost_files = make_unflushed_changes(client)
    cluster.crash_mds_daemons()
    damage_filesystem(cluster, expected)
    cluster.start_daemons("mds")
    wait_until(lambda: cluster.get_mds_map()["damaged"] == LOST_JOURNAL_RANKS, "two ranks are marked damaged")
    cluster.run_tool("ceph", "fs", "fail", cluster.filesystem_name)
    cluster.start_agents(agent_count)

    cluster.recover_filesystem()

    tree = assert_usable(cluster)
    assert_trees_equal(exclude_subtree(tree), expected, DATA_FIELDS)
    for rank in range(RANK_COUNT):
        for path in (f"/r{rank}/intact/f4", f"/r{rank}/lost/nested/intact/f4"):
            assert tree[path] == expected[path]
    found_files = [entry for entry in select_subtree(tree, LOST_AND_FOUND).values() if not entry.is_directory]
    assert sorted((entry.inode, entry.content) for entry in found_files) == sorted(
        (entry.inode, entry.content) for entry in lost_files
    )


def test_plan_changes_nothing_on_a_healthy_filesystem(start_cluster, workload_seed):
    cluster = start_cluster(ranks=3, conf=FRAGMENTING_CONF)
    with cluster.mount_client() as client:
        create_pinned_roots(cluster, client)
        # Each flush writes backtraces that later renames and removals of their ancestors make stale.
        for round_index in range(5):
            client.call_function(run_workload, cluster.rank_count, f"{workload_seed}.{round_index}", 250)
            cluster.flush_journals()
    expected = cluster.snapshot_tree()
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    versions = objects.read_namespace_versions(cluster)

    cluster.run_nsrebuild("plan")

    assert cluster.read_audit_log() == []
    cluster.run_nsrebuild("publish", "--yes")
    assert objects.read_namespace_versions(cluster) == versions
    assert_trees_equal(cluster.snapshot_tree(), expected)
