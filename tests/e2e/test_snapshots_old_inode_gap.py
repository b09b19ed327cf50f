"""The journal event of a directory's rename lacks the old_inode that the rename creates."""

import stat

import pytest

from harness import damage


def read_snapshot_modes(cluster):
    with cluster.mount_client() as client:
        paths = ("/a/.snap/first/moved", "/a/.snap/second/moved", "/b/.snap/third/moved")
        return [stat.S_IMODE(client.lstat(path).st_mode) for path in paths]


def crash_after_rename(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/a")
        client.make_directories("/b")
        client.mkdir("/a/moved", 0o700)
        client.mkdir("/a/.snap/first", 0o755)
        client.chmod("/a/moved", 0o701)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/a/.snap/second", 0o755)
        client.mkdir("/b/.snap/unrelated", 0o755)
        client.rename("/a/moved", "/b/moved")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


def change_mode_after_snapshot(cluster):
    with cluster.mount_client() as client:
        client.mkdir("/b/.snap/third", 0o755)
        client.chmod("/b/moved", 0o702)


def test_recovery_leaves_no_gap_between_old_inodes(cluster):
    crash_after_rename(cluster)
    cluster.recover_filesystem()
    change_mode_after_snapshot(cluster)
    assert read_snapshot_modes(cluster) == [0o700, 0o701, 0o701]


@pytest.mark.parametrize("loses_journal", [True, False], ids=["lost-journal", "intact"])
def test_recovery_keeps_the_snapshots_that_replay_has_left(cluster, loses_journal):
    """Replay leaves such a gap, so the second snapshot already shows the head's attributes."""
    crash_after_rename(cluster)
    cluster.replay_journals()
    change_mode_after_snapshot(cluster)
    expected = read_snapshot_modes(cluster)
    cluster.fail_flushed_filesystem()
    if loses_journal:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert read_snapshot_modes(cluster) == expected
