"""After journal replay, the MDS writes the backtrace of a snapshot's inode, which outlives its dentry."""

import os
import time

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name, read_fnode_version
from harness.process import wait_until
from harness.tree import assert_trees_equal, find_paths
from test_forged_backtraces import ROOT_INODE, encode_backtrace
from test_snapshot_access import read_as_other_user

with_and_without_failover = pytest.mark.parametrize(
    "has_failover", [True, False], ids=["failover", "control"]
)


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


@with_and_without_failover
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


@with_and_without_failover
def test_lost_former_dirfrag_moves_no_file(cluster, has_failover):
    move_open_file(cluster, has_failover)
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/project/staging"].inode)

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree("/project")
    path = "/project/results/file"
    assert list(find_paths(tree, expected[path].inode)) == [path]
    assert_trees_equal({path: tree[path]}, {path: expected[path]})


def create_private_file_with_former_backtrace(cluster):
    """The backtrace of /project/results/file names `staging`, whose dirfrag is lost.

    Returns the inodes of /project, `staging` and `results`.
    """
    move_open_file(cluster, has_failover=False)
    with cluster.mount_client() as client:
        client.chmod("/project/results", 0o700)
        client.write_file("/project/results/file", b"secret")
        inode = client.get_inode("/project/results/file")
        staging, project = client.get_inode("/project/staging"), client.get_inode("/project")
        results = client.get_inode("/project/results")
    cluster.fail_flushed_filesystem()
    # After a failover, the MDS writes the backtraces of the head and of the snapshot in either order.
    version = read_fnode_version(cluster, format_object_name(staging))
    ancestors = [(staging, b"file", version), (project, b"staging", 1), (ROOT_INODE, b"project", 1)]
    backtrace = encode_backtrace(inode, ancestors, cluster.connect_rados().pool_lookup(cluster.data_pool))
    cluster.open_pool(cluster.data_pool).set_xattr(format_object_name(inode), "parent", backtrace)
    damage.delete_dirfrags(cluster, staging)
    return project, staging, results


@pytest.mark.parametrize("loses_journal", [False, True], ids=["complete-journal", "lost-journal"])
def test_intact_dentry_keeps_the_protection_of_its_directory(cluster, loses_journal):
    _, staging, results = create_private_file_with_former_backtrace(cluster)
    if loses_journal:
        damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    assert read_as_other_user(cluster, "/project/staging/file") is None
    path, other = ("/project/staging/file", results) if loses_journal else ("/project/results/file", staging)
    detail = list_path_findings(cluster, path)["location-uncertain"]["detail"]
    alternative, _, restriction = detail.partition(";")
    assert alternative == f"it may be 'file' in directory {other:#x}"
    assert restriction.endswith("becomes 0600") == loses_journal


def test_file_keeps_the_protection_of_a_directory_with_lost_attributes(cluster):
    project, _, _ = create_private_file_with_former_backtrace(cluster)
    damage.delete_dentry(cluster, project, "results")
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree("/project")
    (path,) = [path for path, entry in tree.items() if entry.content == b"secret"]
    assert read_as_other_user(cluster, path) is None, f"another user reads {path}"


@with_and_without_failover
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
