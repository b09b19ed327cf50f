"""A backup has each entry that exists and does not change while it runs."""

import collections

import pytest

from harness.faults import resume_until_exit, start_until_logged
from harness.process import wait_until
from harness.restore import create_entries, lose_dirfrags, restore_attributes

ALICE, GROUP = 1001, 2001
SPLIT_SIZE = 100  # mds_bal_split_size. The default is 10,000.
DIRECTORIES = [f"/d{index}" for index in range(16)]
FILE_COUNT = 12_000  # Their import event ends in a new journal object.
OLD_FILES = [f"{directory}/f{index}" for directory in DIRECTORIES for index in range(SPLIT_SIZE - 5)]


def back_up_while_files_are_added(start_cluster, added_count):
    """Adds `added_count` files to each directory. Returns the count of each reason for OLD_FILES."""
    cluster = start_cluster(conf={"mds_bal_split_size": SPLIT_SIZE, "mds_bal_merge_size": 0})
    entries = [(f"{directory}/", ALICE, GROUP, 0o755) for directory in DIRECTORIES]
    entries += [(f"/empty{index}/", ALICE, GROUP, 0o755) for index in range(200)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries + [(path, ALICE, GROUP, 0o644) for path in OLD_FILES])
    cluster.flush_journals()
    with cluster.mount_client() as client:
        # With these limits, the scan of the dirfrags lasts about 20 s, and the splits happen within it.
        process = cluster.start_nsrebuild(
            "backup", "--threads", 1, "--max-ops", 30, environment={"SPDLOG_LEVEL": "debug"}
        )
        wait_until(lambda: "stage scan_journals" in process.log_path.read_text(), "the journals are read")
        for directory in DIRECTORIES:
            for index in range(added_count):
                client.write_file(f"{directory}/new{index}")
    assert process.wait(timeout=300) == 0
    lose_dirfrags(cluster, DIRECTORIES)
    reasons = restore_attributes(cluster, "--backup", "latest")[1]
    return dict(collections.Counter(reasons[path] for path in OLD_FILES if path in reasons))


def test_split_during_a_backup_omits_no_entry(start_cluster):
    assert back_up_while_files_are_added(start_cluster, added_count=10) == {}


def test_merge_during_a_backup_omits_no_entry(cluster):
    """The MDS merges dirfrags below mds_bal_merge_size by itself; the command only sets the time."""
    cluster.run_mds_command(0, "config set", var="mds_bal_merge_size", val=["0"])
    directories = [*DIRECTORIES, *(f"/empty{index}" for index in range(100))]
    entries = [(f"{directory}/", ALICE, GROUP, 0o755) for directory in directories]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries + [(path, ALICE, GROUP, 0o644) for path in OLD_FILES])
    for directory in DIRECTORIES:
        cluster.run_mds_command(0, "dirfrag split", path=directory, frag="0/0", bits=3)
    cluster.flush_journals()
    expected_count = cluster.query_nsrebuild("backup")["inode_count"]
    process = cluster.start_nsrebuild(
        "backup", "--threads", 1, "--max-ops", 30, environment={"SPDLOG_LEVEL": "debug"}
    )
    wait_until(lambda: "scan_dirfrags accepts" in process.log_path.read_text(), "a part of the pool is read")
    for directory in DIRECTORIES:
        cluster.run_mds_command(0, "dirfrag merge", path=directory, frag="0/0")
    assert process.wait(timeout=300) == 0
    assert cluster.query_nsrebuild("backup", "--list")["backups"][-1]["inode_count"] == expected_count


def test_move_whose_source_is_stored_first_omits_no_entry(cluster):
    with cluster.mount_client() as client:
        entries = [(path, ALICE, GROUP, 0o755) for path in ("/source/", "/target/", "/source/moved")]
        client.call_function(create_entries, entries)
        cluster.flush_journals()
        process = start_until_logged(cluster, "stage list_journals_2", "backup")
        client.rename("/source/moved", "/target/moved")
        client.write_file("/source/new")
        client.sync_fs()
    cluster.run_mds_command(0, "flush_path", path="/source/new")
    resume_until_exit(process)
    lose_dirfrags(cluster, ["/target"])
    assert restore_attributes(cluster, "--backup", "latest") == ({"/target/moved"}, {})


def create_files(filesystem):
    for index in range(FILE_COUNT):
        filesystem.write_file(f"/d/f{index}")


def count_inodes_after_trimming(start_cluster):
    """Rank 0 trims its journal between the backup's listing and its reading of the journals' objects."""
    cluster = start_cluster(ranks=2, conf={"mds_bal_split_size": 50_000})
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/old", ALICE, GROUP, 0o644)])
        cluster.pin_directory(client, "/d", 0)
        cluster.flush_journals()
        client.call_function(create_files)
        client.sync_fs()
        process = start_until_logged(cluster, "stage list_journals", "backup")
        cluster.pin_directory(client, "/d", 1)
        cluster.flush_journals([0])
        resume_until_exit(process)
    return cluster.query_nsrebuild("backup", "--list")["backups"][0]["inode_count"]


def test_export_during_a_backup_omits_no_entry(start_cluster):
    assert count_inodes_after_trimming(start_cluster) == FILE_COUNT + 3


def remove_directories(filesystem, paths):
    for path in paths:
        filesystem.rmdir(path)


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_directories_that_come_and_go_during_a_backup_are_no_damage(cluster, is_trimmed):
    paths = [f"/old{index}" for index in range(50)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [(f"{path}/", ALICE, GROUP, 0o755) for path in paths])
        cluster.flush_journals()
        process = start_until_logged(cluster, "scan_dirfrags accepts", "backup", "--max-ops", 100)
        client.call_function(remove_directories, paths)
        client.call_function(create_entries, [(f"{path}new/", ALICE, GROUP, 0o755) for path in paths])
    cluster.wait_until_purged()
    if is_trimmed:
        cluster.flush_journals()
    resume_until_exit(process)
    assert [row["state"] for row in cluster.query_nsrebuild("backup", "--list")["backups"]] == ["complete"]
