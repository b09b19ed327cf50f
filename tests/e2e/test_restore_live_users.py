"""Users work before, during and between runs of `restore-attributes`."""

from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.faults import resume_until_exit, start_until_logged
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, lose_dirfrags, lose_journal

ALICE, BOB, GROUP = 1001, 1002, 2001
LATEST = ("--backup", "latest", "--yes")


def restore_after_use(cluster, new_file_count):
    """Only the lost journal had /d/data and /d/link. Returns those of them that exist at the end."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755)])
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/data", ALICE, GROUP, 0o644)])
        client.symlink("data", "/d/link")
        client.sync_fs()
    cluster.run_nsrebuild("backup")
    lose_journal(cluster)
    with cluster.mount_client() as client:
        for index in range(new_file_count):
            client.write_file(f"/d/new{index}", b"data")
    cluster.flush_journals()
    cluster.run_nsrebuild(COMMAND, *LATEST)
    return sorted(cluster.snapshot_tree().keys() & {"/d/data", "/d/link"})


def test_names_return_to_a_directory_that_users_have_written_since_the_repair(cluster):
    assert restore_after_use(cluster, new_file_count=10) == ["/d/data", "/d/link"]


def withdraw_restored_link(cluster, is_killed):
    """Alice moves a restored link to her private directory. Returns the file's names after a repetition."""
    entries = [("/alice/", ALICE, GROUP, 0o700), ("/alice/f", ALICE, GROUP, 0o644)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [*entries, ("/public/", ALICE, GROUP, 0o755)])
        client.link("/alice/f", "/public/f")
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    inode = lose_dirfrags(cluster, ["/public"])["/alice/f"].inode
    process = start_until_logged(cluster, "sent the entry", COMMAND, *LATEST)
    if is_killed:
        process.kill()
        process.wait()
        # This command only ends the killed one's session.
        cluster.run_nsrebuild(COMMAND, "--infer", expected_code=None)
    else:
        resume_until_exit(process)
    with cluster.mount_client() as client:
        client.rename("/public/f", "/alice/g")
    cluster.run_nsrebuild(COMMAND, *LATEST)
    return sorted(path for path, entry in cluster.snapshot_tree().items() if entry.inode == inode)


def test_repetition_after_a_kill_does_not_make_a_name_twice(cluster):
    assert withdraw_restored_link(cluster, is_killed=True) == ["/alice/f", "/alice/g"]


def test_control_repetition_without_a_kill(cluster):
    assert withdraw_restored_link(cluster, is_killed=False) == ["/alice/f", "/alice/g"]


def create_symlinks(filesystem):
    for index in range(1500):
        filesystem.symlink("target", f"/d/link{index}")


def compute_mtime_lag(cluster):
    """A user creates /d/new. Returns the final mtime of /d/new minus that of /d, in seconds."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755)])
        client.call_function(create_symlinks)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/d"])
    with cluster.mount_client() as client:
        process = cluster.start_nsrebuild(COMMAND, *LATEST, environment={"SPDLOG_LEVEL": "debug"})
        wait_until(lambda: process.log_path.read_text().count("sent the") > 100, "100 changes are sent")
        client.write_file("/d/new")
    assert process.wait(timeout=300) == 0
    tree = cluster.snapshot_tree()
    return (tree["/d/new"].mtime - tree["/d"].mtime).total_seconds()


def test_directory_keeps_the_mtime_of_a_concurrent_creation(start_cluster):
    assert compute_mtime_lag(start_cluster(conf={"mds_symlink_recovery": "false"})) <= 1


def remove_restored_acl(cluster, is_killed):
    """Alice removes the restored ACL, as `setfacl -b` does. Returns the file's xattrs after a repetition."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/f", ALICE, GROUP, 0o640)])
        client.setxattr("/d/f", ACCESS_ACL, encode_acl(6, 4, 0, (NAMED_USER, 4, BOB)), 0)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/d"])
    process = start_until_logged(cluster, "synced 1 changes", COMMAND, *LATEST)
    if is_killed:
        process.kill()
        process.wait()
        cluster.run_nsrebuild(COMMAND, "--infer", expected_code=None)  # It only ends the old session.
    else:
        resume_until_exit(process)
    with cluster.mount_client() as client:
        client.removexattr("/d/f", ACCESS_ACL)
    cluster.run_nsrebuild(COMMAND, *LATEST)
    return sorted(cluster.snapshot_tree()["/d/f"].xattrs)


def test_repetition_after_a_kill_does_not_restore_a_removed_acl(cluster):
    assert remove_restored_acl(cluster, is_killed=True) == []


def test_control_removed_acl_without_a_kill(cluster):
    assert remove_restored_acl(cluster, is_killed=False) == []
