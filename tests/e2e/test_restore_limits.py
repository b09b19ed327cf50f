"""Open bugs of `restore-attributes`: see known_issues/."""

from harness.faults import resume_until_exit, start_until_logged
from harness.restore import COMMAND, create_entries, get_ownership, lose_dirfrags, restore_attributes

ALICE, GROUP = 1001, 2001


def create_backup(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/f", ALICE, GROUP, 0o644)])
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")


def test_chown_between_the_check_and_the_request_is_kept(start_cluster):
    """The MDS revokes the stopped command's caps after session_timeout."""
    cluster = start_cluster()
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="session_timeout", val="30")
    create_backup(cluster)
    lose_dirfrags(cluster, ["/d"])
    process = start_until_logged(cluster, "is unchanged", COMMAND, "--backup", "latest", "--yes")
    with cluster.mount_client() as client:
        client.chown("/d/f", ALICE + 1, GROUP)
    resume_until_exit(process)
    assert cluster.snapshot_tree()["/d/f"].uid == ALICE + 1, "the chown is overwritten"


def test_file_that_was_renamed_and_written_since_the_backup_is_recognized(cluster):
    create_backup(cluster)
    with cluster.mount_client() as client:
        client.rename("/d/f", "/d/g")
        client.write_file("/d/g", b"new")
    lose_dirfrags(cluster, ["/d"])
    restore_attributes(cluster, "--backup", "latest")
    assert get_ownership(cluster.snapshot_tree()["/d/g"]) == (ALICE, GROUP, 0o644), "the file stays closed"
