"""Inodes that got the numbers of others after `cephfs-table-tool reset inode`."""

import pytest

from harness.checks import assert_usable
from harness.tree import ALL_FIELDS, assert_trees_equal


def reset_tables(cluster):
    for table in ("session", "inode"):
        cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:all", "reset", table)
    cluster.reset_journal()
    cluster.replay_journals()


@pytest.mark.parametrize("is_flushed", [True, False])
def test_inodes_with_one_number_are_both_reachable(cluster, is_flushed):
    # The MDS refuses a number that it has cached. It caches these two, so they get numbers above the others.
    with cluster.mount_client() as client:
        for index in range(12):
            client.mkdir(f"/{index}", 0o755)
        for index in range(10):
            client.rmdir(f"/{index}")
        client.rename("/10", "/old")
        client.rename("/11", "/new")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    reset_tables(cluster)

    with cluster.mount_client() as client:
        client.mkdir("/old/first", 0o700)
        client.mkdir("/old/second", 0o750)
        client.mknod("/old/third", 0o100600)
        client.mknod("/old/fourth", 0o100600)
        client.make_directories("/old/first/a/b/c")
        for path in ("third", "fourth", "first/a/b/c/file", "second/file"):
            client.write_file(f"/old/{path}", path.encode())
        client.sync_fs()
        expected = client.snapshot_tree("/old")
    cluster.fail_flushed_filesystem()
    reset_tables(cluster)

    client = cluster.mount_client()
    client.mkdir("/new/first", 0o755)
    client.mknod("/new/second", 0o100644)
    client.mkdir("/new/third", 0o755)
    client.symlink("target", "/new/fourth")
    client.mkdir("/new/first/new", 0o755)
    client.write_file("/new/second", b"new data")
    expected |= client.snapshot_tree("/new")
    names = ("first", "second", "third", "fourth")
    assert all(expected[f"/old/{name}"].inode == expected[f"/new/{name}"].inode for name in names)
    client.sync_fs()
    if is_flushed:
        client.unmount()
        cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    del tree["/"]
    assert_trees_equal(tree, expected, [field for field in ALL_FIELDS if field != "inode"])
    assert {f"/{side}/{name}" for side in ("old", "new") for name in names} <= {
        record["path"] for record in cluster.read_audit_log() if record["code"] == "inode-reused"
    }
    assert_usable(cluster)
