"""A rollback restores the dirfrag that disproves the entries which a journal reset has discarded."""

import pytest

from harness import damage
from harness.tree import assert_trees_equal


def discard_updates(cluster):
    """Returns the names of the journal objects that keep them."""
    with cluster.mount_client() as client:
        for index in range(100):
            client.mkdir(f"/project/temporary-{index}", 0o755)
            client.rmdir(f"/project/temporary-{index}")
        client.chmod("/project/private", 0o666)
        client.rename("/project/renamed", "/project/obsolete-name")
        client.unlink("/project/removed")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    leftover_names = damage.list_journal_objects(cluster, 0)[1:]
    cluster.reset_journal()
    for table in ("session", "snap"):
        cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:0", "reset", table)
    cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:0", "take_inos", (1 << 40) + 10_000)
    cluster.replay_journals()
    return leftover_names


def supersede_discarded_updates(cluster):
    """Returns the result of discard_updates."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in ("private", "renamed", "removed", "damaged"):
            client.write_file(f"/project/{name}", b"first version", mode=0o600)
    cluster.flush_journals()
    leftover_names = discard_updates(cluster)
    with cluster.mount_client() as client:
        client.chmod("/project/private", 0o640)
        client.rename("/project/renamed", "/project/current-name")
        client.unlink("/project/removed")
        client.write_file("/project/removed", b"second version")
    return leftover_names


@pytest.mark.parametrize("history", ["undo", "restart", "control"])
def test_discarded_entries_revert_no_later_update(cluster, history):
    leftover_names = supersede_discarded_updates(cluster)
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, set(damage.list_journal_objects(cluster, 0)) - set(leftover_names))
    # The repair of this dentry makes the job write the dirfrag.
    damage.delete_dentry(cluster, expected["/project"].inode, "damaged")
    if history != "control":
        cluster.recover_filesystem("--keep-offline")
    if history == "undo":
        cluster.run_nsrebuild("undo")

    cluster.recover_filesystem("--restart")

    assert_trees_equal(cluster.snapshot_tree("/project"), expected, ("content", "mode"))


def test_entries_after_the_discarded_ones_apply_after_undo(cluster):
    supersede_discarded_updates(cluster)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/project/current-name", "/project/journaled-name")
        client.sync_fs()
    expected = cluster.snapshot_tree("/project")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, damage.list_journal_objects(cluster, 0)[:1])  # The header.
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("undo")

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree("/project"), expected, ("content", "mode"))
