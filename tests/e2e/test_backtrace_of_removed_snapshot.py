"""After journal replay, the MDS writes the backtrace of a snapshot's inode, which outlives its dentry."""

import os
import time

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.process import wait_until
from harness.tree import assert_trees_equal, find_paths

pytestmark = pytest.mark.parametrize("has_failover", [True, False], ids=["failover", "control"])


def move_open_file(cluster, has_failover):
    with cluster.mount_client() as client:
        client.make_directories("/project/staging")
        client.make_directories("/project/results")
        descriptor = client.open("/project/staging/partial", os.O_CREAT | os.O_WRONLY, 0o644)
        client.write(descriptor, b"data", 0)
        client.sync_fs()
        cluster.flush_journals()
        client.rename("/project/staging/partial", "/project/staging/file")
        # The snapshot's inode gets a version of the source dirfrag when the client releases its caps.
        for index in range(10):
            client.symlink("file", f"/project/staging/link{index}")
        client.mkdir("/project/.snap/daily", 0o755)
        client.rename("/project/staging/file", "/project/results/file")
        client.close(descriptor)
    if has_failover:
        cluster.replay_journals()
    cluster.flush_journals()


def test_moved_file_keeps_its_path(cluster, has_failover):
    move_open_file(cluster, has_failover)
    with cluster.mount_client() as client:
        client.rmdir("/project/.snap/daily")
        client.remove_tree("/project/staging")
    cluster.wait_until_purged()
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree("/project"), expected)


def test_lost_former_dirfrag_moves_no_file_without_a_finding(cluster, has_failover):
    move_open_file(cluster, has_failover)
    expected = cluster.snapshot_tree("/project")
    expected_file = expected["/project/results/file"]
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/project/staging"].inode)

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree("/project")
    (path,) = find_paths(tree, expected_file.inode)
    assert_trees_equal({path: tree[path]}, {path: expected_file})
    # After a failover, the MDS writes the backtraces of the head and of the snapshot in either order.
    if path != "/project/results/file":
        assert has_failover and path == "/project/staging/file"
        detail = list_path_findings(cluster, path)["location-uncertain"]["detail"]
        assert detail == f"it may be 'file' in directory {expected['/project/results'].inode:#x}"


@pytest.mark.parametrize("is_directory_renamed", [False, True], ids=["snapshot", "renamed-directory"])
def test_moved_file_keeps_its_owner(cluster, has_failover, is_directory_renamed):
    with cluster.mount_client() as client:
        client.make_directories("/project/staging")
        client.make_directories("/project/results")
        client.write_file("/project/staging/other", b"other")
        client.write_file("/project/staging/partial", b"data")
        client.chown("/project/staging/partial", 1000, 1000)
        directory_inode = client.get_inode("/project/staging")
    with cluster.mount_client() as client:
        client.rename("/project/staging/partial", "/project/staging/file")
        client.mkdir("/project/.snap/daily", 0o755)
        client.rename("/project/staging/file", "/project/results/file")
    rename_time = time.time()
    wait_until(lambda: time.time() > rename_time + 2, "the clock exceeds the rounded ctime")
    if has_failover:
        cluster.replay_journals()
    if is_directory_renamed:
        cluster.flush_journals()
        with cluster.mount_client() as client:
            client.rmdir("/project/.snap/daily")
            # The directory's dentry gets a higher `first` than the file's.
            client.rename("/project/staging", "/project/renamed")
    expected = cluster.snapshot_tree("/project/results")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree("/project/results"), expected)
