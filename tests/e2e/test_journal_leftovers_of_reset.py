"""`cephfs-journal-tool journal reset` leaves the discarded entries in objects that no MDS ever trims."""

import pytest

from harness import damage
from harness.tree import assert_trees_equal


@pytest.mark.parametrize("variant", ["overwritten", "deleted", "control"])
def test_discarded_entries_revert_no_later_update(cluster, variant):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in ("private", "renamed", "removed"):
            client.write_file(f"/project/{name}", b"first version")
    cluster.flush_journals()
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
    with cluster.mount_client() as client:
        client.chmod("/project/private", 0o600)
        client.rename("/project/renamed", "/project/current-name")
        client.unlink("/project/removed")
        client.write_file("/project/removed", b"second version")
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()

    # The second incident destroys the objects that the MDS was writing.
    for name in damage.list_journal_objects(cluster, 0):
        if variant != "control" and name in leftover_names:
            continue
        if variant == "deleted":
            damage.delete_objects(cluster, [name])
        else:
            damage.overwrite_object(cluster, name)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree("/project"), expected)
