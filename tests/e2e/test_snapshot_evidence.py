"""Histories in which the evidence about snapshots is easy to misread."""

import pytest

from cases import flush_changes
from harness import damage
from harness.process import wait_until
from harness.scenario import SHORT_INTERVAL_CONF, wait_until_ranks_match_max_mds
from harness.tree import ALL_FIELDS, DATA_FIELDS
from test_snapshots import (
    BACKUP,
    MIB,
    assert_snapshots_equal,
    assert_snapshots_preserved,
    crash_filesystem,
    create_snapshot,
    delete_stray_dirfrags,
    empty_mds_cache,
    get_inodes,
    list_finding_paths,
    wait_for_whiteouts,
    write_files,
)


def has_queued_removal(cluster):
    return bool(cluster.run_monitor_command("osd dump")["removed_snaps_queue"])


def get_snap_id(cluster, path):
    with cluster.mount_client() as client:
        return client.snap_info(path)["id"]


def test_id_of_a_snapshot_in_a_reset_journal_is_not_reused(cluster):
    """Only object 1 has a clone, so the scan of each object 0 does not find the id."""
    write_files(cluster, {"/project/image": b"A" * (8 * MIB)})
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/lost", 0o755)
        lost_id = client.snap_info("/project/.snap/lost")["id"]
        client.write_file("/project/image", b"BBBB", 5 * MIB)
        client.sync_fs()
    crash_filesystem(cluster)
    cluster.reset_journal()

    cluster.recover_filesystem()

    create_snapshot(cluster, BACKUP)
    with cluster.mount_client() as client:
        assert client.read_file(f"{BACKUP}/image", 5 * MIB, 4) == b"BBBB"
    assert get_snap_id(cluster, BACKUP) > lost_id


@pytest.mark.parametrize("removed_name", ["older", "newer"])
def test_clone_is_read_through_a_snapshot_that_was_not_removed(cluster, removed_name):
    """An OSD refuses a read at a removed snapshot's id, although the untrimmed clone still lists it."""
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    contents = {"deleted": b"only in the snapshots", "changed": b"x" * (5 * MIB)}
    write_files(cluster, {f"/project/data/{name}": content for name, content in contents.items()})
    create_snapshot(cluster, "/project/.snap/older")
    snapshots = create_snapshot(cluster, BACKUP)
    create_snapshot(cluster, "/project/.snap/newer")
    inodes = get_inodes(cluster, "/project/data")
    with cluster.mount_client() as client:
        client.unlink("/project/data/deleted")
        # The snapshots read a clone of object 0, and the head of object 1.
        client.write_file("/project/data/changed", b"y", 1)
    wait_for_whiteouts(cluster, snapshots[BACKUP], "data/deleted")
    with cluster.mount_client() as client:
        client.rmdir(f"/project/.snap/{removed_name}")
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *inodes)

    cluster.recover_filesystem()

    assert_snapshots_equal(cluster, snapshots, DATA_FIELDS)


@pytest.mark.parametrize("loses_journal", [False, True])
def test_snapshot_with_the_id_of_a_removed_one_is_kept(start_cluster, loses_journal):
    # With a manager, the current OSD map forgets a removed snapshot once it is trimmed.
    cluster = start_cluster(manager=True)
    create_snapshot(cluster, "/.snap/expired")
    removed_id = get_snap_id(cluster, "/.snap/expired")
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.rmdir("/.snap/expired")
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: not has_queued_removal(cluster), "the id is pruned")
    cluster.fail_flushed_filesystem()
    cluster.reset_journal()
    for table in ("session", "snap"):
        cluster.run_tool("cephfs-table-tool", "all", "reset", table)
    cluster.run_tool("cephfs-data-scan", "init", "--force-init")
    cluster.replay_journals()
    write_files(cluster, {"/project/changed": b"old data"})
    snapshots = create_snapshot(cluster, BACKUP)
    assert get_snap_id(cluster, BACKUP) == removed_id
    write_files(cluster, {"/project/changed": b"new data"})
    cluster.fail_flushed_filesystem()
    if loses_journal:
        damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    assert list_finding_paths(cluster, "snapshot-removed") == []
    assert_snapshots_equal(cluster, snapshots, ALL_FIELDS)
    assert list_finding_paths(cluster, "snapshot-uncertain") == [BACKUP]


def test_promoted_link_without_attributes_keeps_its_former_name_in_a_snapshot(cluster):
    """The remote snapshot dentry of the unlinked name reads the head inode, unless that has an old_inode."""
    write_files(cluster, {"/project/work/file": b"original", "/project/results/other": b"data"})
    with cluster.mount_client() as client:
        client.link("/project/work/file", "/project/results/link")
    original_snapshots = create_snapshot(cluster, BACKUP)
    empty_mds_cache(cluster)
    with cluster.mount_client() as client:
        client.unlink("/project/work/file")
    cluster.fail_flushed_filesystem()
    delete_stray_dirfrags(cluster)

    cluster.recover_filesystem()

    assert list_finding_paths(cluster, "link-promoted") == ["/project/results/link"]
    assert_snapshots_equal(cluster, original_snapshots, DATA_FIELDS)
    snapshots = {BACKUP: cluster.snapshot_tree(BACKUP)}
    with cluster.mount_client() as client:
        client.chown("/project/results/link", 1234, 1234)
    assert_snapshots_preserved(cluster, snapshots)


def test_replica_does_not_give_a_snapshot_a_later_owner(start_cluster):
    """Rank 1 journals its replica of /project. Only rank 0's journal has the chown and the old_inode."""
    cluster = start_cluster(ranks=2, conf=SHORT_INTERVAL_CONF | {"mds_dirstat_min_interval": 3600})
    write_files(cluster, {"/project/pinned/file": b"data"})
    with cluster.mount_client() as client:
        client.chown("/project", 1000, 1000)
        cluster.pin_directory(client, "/project/pinned", 1)
        # Statistics that reach /project after the snapshot would store the old_inode before the chown.
        flush_changes(cluster, client)
        client.mkdir("/.snap/backup", 0o755)
        cluster.flush_journals([0])
        client.chown("/project", 2000, 2000)
        client.write_file("/project/pinned/later", b"data")
    cluster.flush_journals([1])
    crash_filesystem(cluster)
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    wait_until_ranks_match_max_mds(cluster)
    assert cluster.snapshot_tree()["/project"].uid == 2000
    entry = cluster.snapshot_tree("/.snap/backup")["/.snap/backup/project"]
    assert (entry.uid, entry.mode) == (0, 0o700)
    assert "/project" in list_finding_paths(cluster, "snapshot-entry-inferred")
    assert list_finding_paths(cluster, "snapshot-uncertain") == ["/.snap/backup"]
