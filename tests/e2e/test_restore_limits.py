"""The limits of what `restore-attributes` can notice. Some are open bugs: see known_issues/."""

from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl, list_rights
from harness.faults import resume_until_exit, start_until_logged
from harness.restore import (
    COMMAND,
    create_entries,
    get_ownership,
    lose_dirfrags,
    restore_attributes,
    write_listing_with_acls,
)

ALICE, GROUP = 1001, 2001


def create_backup(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/f", ALICE, GROUP, 0o644)])
        client.setxattr("/d/f", "user.project", b"genome", 0)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")


def assert_chown_is_kept(start_cluster, log_line):
    """The MDS revokes the stopped command's caps after session_timeout."""
    cluster = start_cluster()
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="session_timeout", val="30")
    create_backup(cluster)
    lose_dirfrags(cluster, ["/d"])
    process = start_until_logged(cluster, log_line, COMMAND, "--backup", "latest", "--yes")
    with cluster.mount_client() as client:
        client.chown("/d/f", ALICE + 1, GROUP)
    resume_until_exit(process)
    assert cluster.snapshot_tree()["/d/f"].uid == ALICE + 1, "the chown is overwritten"


def test_chown_while_the_xattrs_are_restored_is_kept(start_cluster):
    assert_chown_is_kept(start_cluster, "changed the xattrs")


def test_chown_between_the_check_and_the_request_is_kept(start_cluster):
    assert_chown_is_kept(start_cluster, "is unchanged")


def test_file_that_was_renamed_and_written_since_the_backup_is_recognized(cluster):
    create_backup(cluster)
    with cluster.mount_client() as client:
        client.rename("/d/f", "/d/g")
        client.write_file("/d/g", b"new")
    lose_dirfrags(cluster, ["/d"])
    restore_attributes(cluster, "--backup", "latest")
    assert get_ownership(cluster.snapshot_tree()["/d/g"]) == (ALICE, GROUP, 0o644), "the file stays closed"


def test_other_file_with_the_number_of_a_deleted_one_stays_closed(cluster):
    """Its objects differ in nothing from those of the renamed and written file."""
    create_backup(cluster)
    with cluster.mount_client() as client:
        inode = client.get_inode("/d/f")
        client.unlink("/d/f")
        client.rmdir("/d")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:0", "reset", "inode")
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.call_function(
            create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/g", ALICE + 1, GROUP, 0o600)]
        )
        assert client.get_inode("/d/g") == inode
    lose_dirfrags(cluster, ["/d"])
    assert restore_attributes(cluster, "--backup", "latest") == (set(), {"/d/g": "other-inode"})


def test_acl_of_a_killed_command_is_applied_although_the_directory_was_used(cluster):
    create_backup(cluster)
    with cluster.mount_client() as client:
        client.setxattr("/d", ACCESS_ACL, encode_acl(7, 0, 0, (NAMED_USER, 5, ALICE + 1)), 0)
    listing_path = write_listing_with_acls(cluster.directory / "listing.csv", cluster.snapshot_tree())
    lose_dirfrags(cluster, ["/"])
    assert "/d" in restore_attributes(cluster, "--backup", "latest")[0]
    process = start_until_logged(cluster, "logged 1 changes", COMMAND, "--listing", listing_path, "--yes")
    process.kill()
    process.wait()
    restore_attributes(cluster, "--backup", "latest")  # It ends the killed command's session.
    with cluster.mount_client() as client:
        client.write_file("/d/new")
    restore_attributes(cluster, "--listing", listing_path)
    assert list_rights(cluster.snapshot_tree(), ALICE + 2, [GROUP]) == set(), "the backup's wider mode stays"
