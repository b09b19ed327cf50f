"""The names that only a lost journal had return or are listed, after an export, a reset or another job."""

import re

import pytest

from harness import damage
from harness.restore import COMMAND, create_entries, lose_dirfrags, restore_attributes, write_listing

ALICE, GROUP = 1001, 2001
PATHS = ["/d/data", "/d/link", "/d/sub", "/d/sub/marker"]
JOURNALED_PATHS = ["/d/link", "/d/sub", "/d/sub/data"]


def restore_after_journal_loss(start_cluster):
    """Returns the paths of PATHS that are absent at the end, and the code for each listed name."""
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/old", ALICE, GROUP, 0o644)])
        cluster.pin_directory(client, "/d", 0)
        client.sync_fs()
        cluster.flush_journals()
        entries = [("/d/data", ALICE, GROUP, 0o644), ("/d/sub/", ALICE, GROUP, 0o755)]
        client.call_function(create_entries, entries)
        client.write_file("/d/sub/marker")
        client.symlink("data", "/d/link")
        client.sync_fs()
        cluster.pin_directory(client, "/d", 1)
    cluster.flush_journals([0])
    assert cluster.query_nsrebuild("backup")["inode_count"] == len(PATHS) + 3
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 1)
    cluster.recover_filesystem()
    result = cluster.query_nsrebuild(COMMAND, "--backup", "latest", "--yes")
    tree = cluster.snapshot_tree()
    reasons = {row["path"]: row["reason"] for row in result["entries"] if "reason" in row}
    return [path for path in PATHS if path not in tree], reasons


def test_entries_return_after_an_export(start_cluster):
    assert restore_after_journal_loss(start_cluster) == ([], {})


def restore_journaled_entries(cluster, prepare_recovery):
    """Returns the paths of JOURNALED_PATHS that are absent, and the code for each listed name."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/f", ALICE, GROUP, 0o644)])
    cluster.flush_journals()
    with cluster.mount_client() as client:
        entries = [("/d/sub/", ALICE, GROUP, 0o755), ("/d/sub/data", ALICE, GROUP, 0o644)]
        client.call_function(create_entries, entries)
        client.symlink("f", "/d/link")
        client.chmod("/d/f", 0o600)
        client.sync_fs()
    cluster.run_nsrebuild("backup")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    prepare_recovery()
    cluster.recover_filesystem()
    result = cluster.query_nsrebuild(COMMAND, "--backup", "latest", "--yes")
    tree = cluster.snapshot_tree()
    reasons = {row["path"]: row["reason"] for row in result["entries"] if "reason" in row}
    return [path for path in JOURNALED_PATHS if path not in tree], reasons


@pytest.mark.parametrize("reset_options", [(), ("--force",)])
def test_entries_return_after_a_journal_reset(cluster, reset_options):
    assert restore_journaled_entries(cluster, lambda: cluster.reset_journal(*reset_options)) == (
        [],
        {"/d/f": "update-lost"},
    )


def test_entries_that_a_replaced_job_has_lost_return(cluster):
    def make_stale_repair():
        cluster.recover_filesystem("--keep-offline")
        cluster.reset_journal()  # After an outside write, the job's own writes stay.

    assert restore_journaled_entries(cluster, make_stale_repair) == ([], {"/d/f": "update-lost"})


def abandon_plan_and_recover(cluster):
    """Follows steps 5, 6 ("Abandon") and 11 of the runbook, and then recovers."""
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("undo")
    cluster.read_audit_log()
    cluster.run_nsrebuild("cleanup")
    cluster.recover_filesystem()


def test_entries_return_after_the_cleanup_of_a_plan(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o750), ("/d/old", ALICE, GROUP, 0o640)])
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.symlink("old", "/d/symlink")
        client.mkdir("/d/directory", 0o755)
        client.write_file("/d/directory/file", b"data")
        expected_paths = set(client.snapshot_tree("/d"))
    cluster.run_nsrebuild("backup")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    abandon_plan_and_recover(cluster)

    entries = cluster.query_nsrebuild("restore-attributes", "--yes", "--backup", "latest")["entries"]

    absent_paths = expected_paths - set(cluster.snapshot_tree("/d"))
    assert not absent_paths, f"journal-only names have not returned: {absent_paths}; listed: {entries}"


def test_no_link_returns_below_a_lost_chmod(cluster):
    """/home was closed in the lost journal. Its subdirectory has a private file's second name."""
    entries = [(path, ALICE, GROUP, 0o755) for path in ("/home/", "/home/links/")]
    entries += [("/private/", ALICE, GROUP, 0o700), ("/private/secret", ALICE, GROUP, 0o644)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.link("/private/secret", "/home/links/secret")
        inode = client.get_inode("/home/links")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/home", 0o700)
    cluster.run_nsrebuild("backup")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    damage.delete_dirfrags(cluster, inode)
    abandon_plan_and_recover(cluster)

    entries = cluster.query_nsrebuild("restore-attributes", "--yes", "--backup", "latest")["entries"]

    tree = cluster.snapshot_tree()
    is_exposed = "/home/links/secret" in tree and tree["/home"].mode == 0o755
    assert not is_exposed, f"a private file has a name below the reverted mode of /home; listed: {entries}"
    assert ("/home", "update-lost") in [(entry["path"], entry.get("reason")) for entry in entries]


def test_empty_directory_that_no_surviving_count_includes_is_listed(cluster):
    with cluster.mount_client() as client:
        paths = ("/top/", "/top/d/", "/top/d/empty/", "/top/d/kept", "/top/d/deleted")
        client.call_function(create_entries, [(path, ALICE, GROUP, 0o755) for path in paths])
        client.truncate("/top/d/deleted", 0)
        cluster.flush_journals()
        cluster.run_nsrebuild("backup")
        client.unlink("/top/d/deleted")
    cluster.wait_until_purged()
    lose_dirfrags(cluster, ["/top", "/top/d", "/top/d/empty"])
    entries = cluster.query_nsrebuild(COMMAND, "--backup", "latest", "--yes")["entries"]
    assert {row["path"]: row["reason"] for row in entries} == {"/top/d/empty": "possibly-deleted"}


def test_refusal_of_a_listing_names_the_line_of_a_moved_file(cluster):
    with cluster.mount_client() as client:
        paths = ("/former/", "/former/name", "/d/")
        client.call_function(create_entries, [(path, ALICE, GROUP, 0o700) for path in paths])
        listing_path = write_listing(cluster.directory / "listing.csv", client.snapshot_tree())
        client.rename("/former/name", "/d/file")
    lose_dirfrags(cluster, ["/d"])
    message = cluster.run_nsrebuild(COMMAND, "--listing", listing_path, expected_code=2).stderr
    lines = listing_path.read_text().splitlines(keepends=True)
    assert "/former/name" in lines.pop(int(re.search(r"such as line (\d+)", message)[1]) - 1)
    listing_path.write_text("".join(lines))
    assert restore_attributes(cluster, "--listing", listing_path) == (set(), {"/d/file": "not-listed"})
