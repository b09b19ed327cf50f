"""`restore-attributes` names what stays closed or lost, also after a second incident."""

import pytest

from harness import damage
from harness.objects import format_object_name
from harness.restore import (
    COMMAND,
    create_entries,
    get_ownership,
    lose_dirfrags,
    lose_journal,
    restore_attributes,
)

ALICE, GROUP = 1001, 2001
ENTRIES = [("/d/", ALICE, GROUP, 0o750), ("/d/file", ALICE, GROUP, 0o640), ("/e/", ALICE, GROUP, 0o750)]
LATEST = ("--backup", "latest", "--yes")
SIZE = 9 << 20


def restore_after_second_incident(cluster):
    """Returns the uid, gid and mode of /d/f."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/f", ALICE, GROUP, 0o644)])
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/d"])
    cluster.run_nsrebuild(COMMAND, *LATEST)
    lose_journal(cluster)
    for job_number in (2, 1):
        cluster.run_nsrebuild(COMMAND, *LATEST, "--job", job_number)
    return get_ownership(cluster.snapshot_tree()["/d/f"])


def test_reverted_change_is_made_again(cluster):
    assert restore_after_second_incident(cluster) == (ALICE, GROUP, 0o644)


def test_locked_attributes_in_a_backup_do_not_count_as_restored(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/d"])
    cluster.run_nsrebuild("backup", "--keep", 1)
    lose_dirfrags(cluster, ["/d"])
    assert restore_attributes(cluster, "--backup", "latest") == (set(), {"/d/file": "listed-as-locked"})
    assert restore_attributes(cluster, "--backup", "latest", "--job", 1) == ({"/d/file"}, {})


@pytest.mark.parametrize("loss", ["control", "last-object", "trailing-hole"])
def test_file_that_is_shorter_than_in_the_backup_is_named(cluster, loss):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
        if loss == "trailing-hole":
            client.truncate("/d/file", SIZE)
        else:
            client.write_file("/d/file", b"x" * SIZE)
        inode = client.get_inode("/d/file")
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    if loss == "last-object":
        damage.delete_objects(cluster, [format_object_name(inode, 2)], cluster.data_pool)
    lose_dirfrags(cluster, ["/d"])

    result = cluster.run_nsrebuild(COMMAND, *LATEST)

    entry = cluster.snapshot_tree()["/d/file"]
    assert (
        entry.size == SIZE or "/d/file" in result.stdout
    ), f"a file of {SIZE} bytes has {entry.size} and uid {entry.uid}, and is not named:\n{result.stdout}"


@pytest.mark.parametrize("is_flushed", [True, False], ids=["control-flushed", "journal-only"])
def test_hard_link_of_a_lost_journal_returns_or_is_listed(cluster, is_flushed):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.link("/d/file", "/e/link")
    if is_flushed:
        cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem()

    entries = cluster.query_nsrebuild(COMMAND, *LATEST)["entries"]

    paths = {*cluster.snapshot_tree(), *(entry["path"] for entry in entries)}
    assert "/e/link" in paths, f"a name of the backup has neither returned nor got a code: {entries}"


@pytest.mark.parametrize("has_two_jobs", [False, True], ids=["control-one-job", "two-jobs"])
def test_losses_of_an_earlier_reopened_job_are_restored_or_named(cluster, has_two_jobs):
    """The runbook returns to step 5 if a rank is damaged again, and runs step 10 afterwards."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [*ENTRIES, ("/e/file", ALICE, GROUP, 0o640)])
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    if has_two_jobs:
        lose_dirfrags(cluster, ["/d"])
    lose_dirfrags(cluster, ["/e"] if has_two_jobs else ["/d", "/e"])

    result = cluster.run_nsrebuild(COMMAND, *LATEST)

    assert (
        cluster.snapshot_tree()["/d/file"].uid == ALICE or "--job" in result.stdout + result.stderr
    ), f"/d/file is still root's, and job 1 is not named:\n{result.stdout}"
