"""A file that has left a deleted directory must not be presented as deleted because of a stale backtrace."""

import pytest

from harness import damage
from harness.tree import find_paths


@pytest.mark.parametrize("has_failover", [True, False], ids=["failover", "control"])
def test_moved_file_is_not_presented_as_deleted(cluster, has_failover):
    with cluster.mount_client() as client:
        client.make_directories("/project/staging")
        client.make_directories("/project/results")
        client.write_file("/project/staging/partial", b"data")
    with cluster.mount_client() as client:
        client.rename("/project/staging/partial", "/project/staging/file")
        # The source dirfrag gets a higher version than the destination.
        for index in range(10):
            client.symlink("file", f"/project/staging/link{index}")
        client.mkdir("/project/.snap/daily", 0o755)
        client.rename("/project/staging/file", "/project/results/file")
    if has_failover:
        # After replay, the MDS writes the former name into the backtrace, for the snapshot's inode.
        cluster.replay_journals()
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rmdir("/project/.snap/daily")
    expected = cluster.snapshot_tree("/project/results")
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.remove_tree("/project/staging")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, expected["/project/results"].inode)

    print(cluster.recover_filesystem().stdout)

    (path,) = find_paths(cluster.snapshot_tree(), expected["/project/results/file"].inode)
    assert not path.startswith("/lost+found/deleted/")
