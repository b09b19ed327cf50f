"""`restore-attributes --backup` gives back what is unchanged since the backup, and lists the rest."""

import os
import stat
import time

import pytest

from harness import damage
from harness.access_model import ACCESS_ACL, DEFAULT_ACL, NAMED_USER, encode_acl
from harness.checks import assert_usable
from harness.faults import EXIT_PAUSED, EXIT_REFUSED, start_until_logged
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, get_ownership, lose_dirfrags, read_change_log
from harness.tree import ALL_FIELDS, assert_trees_equal, exclude_subtree

ALICE, BOB, GROUP = 1001, 1002, 2001
ROOT_INODE = 1
LATEST = ("--backup", "latest")
FIELDS = (*(field for field in ALL_FIELDS if field != "inode"), "mtime")
ACL = encode_acl(7, 0, 0, (NAMED_USER, 5, BOB))
VIRTUAL_XATTRS = {
    "ceph.quota.max_bytes": b"1073741824",
    "ceph.quota.max_files": b"1000",
    "ceph.dir.pin": b"0",
    "ceph.dir.layout.object_size": b"8388608",
}
ODD_NAME = os.fsdecode(b'=a,"b"\n\xff')


def create_project(filesystem):
    """Runs in a client. Everything is below /top."""
    create_entries(filesystem, [("/top/d/", ALICE, GROUP, 0o2750), ("/top/links/", ALICE, GROUP, 0o755)])
    for name, value in (VIRTUAL_XATTRS | {ACCESS_ACL: ACL, DEFAULT_ACL: ACL}).items():
        filesystem.setxattr("/top/d", name, value, 0)
    entries = [("/top/d/file", ALICE, GROUP, 0o640), (f"/top/d/{ODD_NAME}", BOB, GROUP, 0o600)]
    entries += [("/top/d/sub/", BOB, GROUP, 0o3770), ("/top/d/sub/empty/", 0, 0, 0o700)]
    create_entries(filesystem, entries)
    filesystem.removexattr("/top/d/sub", DEFAULT_ACL)
    filesystem.removexattr("/top/d/sub/empty", ACCESS_ACL)
    filesystem.setxattr("/top/d/file", "user.checksum", b"\0\1", 0)
    filesystem.setxattr("/top/d/file", "user.flag", b"", 0)
    filesystem.write_file("/top/d/sub/marker")
    filesystem.chown("/top/d/sub/marker", ALICE, GROUP)
    filesystem.symlink("../target", "/top/d/symlink")
    filesystem.lchown("/top/d/symlink", BOB, BOB)
    filesystem.utime("/top/d/sub/marker", (1000, 2000))
    filesystem.sync_fs()


def restore_backup(cluster, *arguments):
    """Returns the details of the changes, the reasons, and the action or reason of each name, by path."""
    result = cluster.query_nsrebuild(COMMAND, "--yes", *(arguments or LATEST))
    return (
        {row["path"]: row["detail"] for row in result["changes"]},
        {row["path"]: row["reason"] for row in result["closed"] + result["left_alone"]},
        {row["path"]: row.get("action") or row["reason"] for row in result["entries"]},
    )


def assert_virtual_xattrs(cluster):
    with cluster.mount_client() as client:
        assert {name: client.getxattr("/top/d", name) for name in VIRTUAL_XATTRS} == VIRTUAL_XATTRS


def omit_paths(tree, paths):
    return {path: entry for path, entry in exclude_subtree(tree).items() if path not in {"/", *paths}}


def test_backtrace_write_after_the_backup_leaves_the_mtime(cluster):
    names = ("unchanged", "overwritten_before", "overwritten_after")
    with cluster.mount_client() as client:
        entries = [(f"/d/{name}", ALICE, GROUP, 0o644) for name in names]
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), *entries])
    backed_up = cluster.snapshot_tree()
    cluster.run_nsrebuild("backup")
    # The compared mtimes have whole seconds, and the client's clock is coarse.
    later_time = max(entry.mtime for entry in backed_up.values()).timestamp() + 1.1
    wait_until(lambda: time.time() > later_time, "the second of the creations has ended")
    for name in names[1:]:
        with cluster.mount_client() as client:
            client.write_file(f"/d/{name}", b"W")
        cluster.flush_journals()
    lose_dirfrags(cluster, ["/d"])
    restore_backup(cluster)
    tree = cluster.snapshot_tree()
    assert tree["/d/unchanged"].mtime == backed_up["/d/unchanged"].mtime
    for path in (f"/d/{name}" for name in names[1:]):
        assert tree[path].size == backed_up[path].size and tree[path].mtime > backed_up[path].mtime


def test_lost_dirfrags(cluster):
    with cluster.mount_client() as client:
        client.mkdir("/top", 0o755)
        client.call_function(create_project)
        names = ("deleted", "renamed", "written", "linked", "unlinked", "relinked", "uncounted", "setuid")
        entries = [(f"/top/work/{name}", ALICE, GROUP, 0o644) for name in names]
        client.call_function(create_entries, [("/top/work/", ALICE, GROUP, 0o755), *entries])
        client.chmod("/top/work/setuid", 0o4755)
        client.setxattr("/top/work/setuid", "security.capability", b"\1\0\0\2" + bytes(16), 0)
        client.write_file("/top/work/deleted_marker")
        client.mkdir("/top/work/deleted_directory", 0o755)
        client.call_function(create_entries, [("/kept/", ALICE, GROUP, 0o755)])
        for name in ("linked", "unlinked", "relinked"):
            client.rename(f"/top/work/{name}", f"/kept/{name}")
            client.link(f"/kept/{name}", f"/top/work/{name}")
        client.link("/kept/linked", "/top/links/linked")
        client.link("/kept/relinked", "/top/work/relinked2")
        client.link("/top/work/uncounted", "/top/work/uncounted2")
        client.mkdir("/top/links/empty", 0o711)
    cluster.flush_journals()
    backup_id = cluster.query_nsrebuild("backup")["id"]
    with cluster.mount_client() as client:
        for name in ("deleted", "deleted_marker", "unlinked", "relinked"):
            client.unlink(f"/top/work/{name}")
        client.rmdir("/top/work/deleted_directory")
        client.rename("/top/work/renamed", "/top/work/renamed2")
        client.write_file("/top/work/written", b"W")
        client.write_file("/top/work/new", b"new")
    cluster.wait_until_purged()
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    directories = ["/top", "/top/d", "/top/d/sub", "/top/work", "/top/links", "/top/links/empty"]
    damage.delete_dirfrags(cluster, *(expected[path].inode for path in directories))
    damage.overwrite_journal(cluster, 0)
    summary = cluster.recover_filesystem().stdout
    assert backup_id in summary and "restore-attributes --backup latest --fs cephfs" in summary
    later = cluster.query_nsrebuild("backup", "--keep", 1)
    assert later["deleted_ids"] == []
    result = cluster.run_nsrebuild(COMMAND, "--backup", later["id"], expected_code=EXIT_REFUSED)
    assert "after job 1" in result.stderr
    repaired = cluster.snapshot_tree()
    assert backup_id in cluster.run_nsrebuild(COMMAND, *LATEST, expected_code=EXIT_PAUSED).stderr
    assert (
        "/top/links/linked,file,,,,,,,,link," in cluster.run_nsrebuild(COMMAND, *LATEST, "--dry-run").stdout
    )
    assert (cluster.snapshot_tree(), read_change_log(cluster)) == (repaired, [])

    details, reasons, names = restore_backup(cluster)
    assert reasons == {"/top/work/new": "not-in-backup", "/top/work/renamed2": "other-inode"}
    # The count of /kept/relinked includes one of its two lost names, and that of /kept/unlinked none.
    uncounted_paths = [f"/top/work/{name}" for name in ("relinked", "relinked2", "uncounted2")]
    absent_names = dict.fromkeys(uncounted_paths, "link-uncounted")
    absent_names["/top/work/deleted_directory"] = "possibly-deleted"  # Its parent's count is lost too.
    assert names == absent_names | {
        "/top/links": "recreate",
        "/top/links/empty": "recreate",
        "/top/links/linked": "link",
        "/top/work/linked": "link",
    }
    noted_files = {path for path, detail in details.items() if detail and not expected[path].is_directory}
    assert noted_files == {"/top/work/written", "/top/work/setuid"}
    assert "may have changed" in details["/top/work"]
    assert_virtual_xattrs(cluster)
    tree = cluster.snapshot_tree()
    assert (tree["/top/work/setuid"].mode, tree["/top/work/setuid"].xattrs) == (0o755, {})
    assert get_ownership(tree["/top/work"]) == get_ownership(expected["/top/work"])
    assert tree["/top/work/written"].uid == ALICE
    listed_paths = [
        *reasons,
        *uncounted_paths,
        "/kept/relinked",
        "/top/work/uncounted",
        "/top/work/setuid",
        "/top/work",
    ]
    assert_trees_equal(omit_paths(tree, listed_paths), omit_paths(expected, listed_paths), FIELDS)

    # A name that a user has removed since does not return again.
    with cluster.mount_client() as client:
        client.unlink("/top/work/linked")
    assert restore_backup(cluster) == ({}, reasons, absent_names)
    cluster.wait_until_purged()
    assert "/top/work/linked" not in assert_usable(cluster)


def test_directory_gets_its_mtime_although_its_symlinks_are_replaced(start_cluster):
    cluster = start_cluster(conf={"mds_symlink_recovery": "false"})
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/top/", 0, 0, 0o755), ("/top/d/", ALICE, GROUP, 0o755)])
        for index in range(40):
            client.symlink("target", f"/top/d/{index}")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.utime("/top/d", (1000, 2000))
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    expected = lose_dirfrags(cluster, ["/top", "/top/d"])
    restore_backup(cluster, *LATEST, "--threads", 8)
    assert_trees_equal(omit_paths(cluster.snapshot_tree(), []), omit_paths(expected, []), FIELDS)


def test_empty_directory_that_its_parent_still_counts(cluster):
    entries = [(f"/{path}/", ALICE, GROUP, 0o750) for path in ("a", "a/empty", "b", "b/empty", "b/deleted")]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    with cluster.mount_client() as client:
        client.rmdir("/b/deleted")
    cluster.wait_until_purged()
    expected = lose_dirfrags(cluster, ["/a", "/a/empty", "/b", "/b/empty"])
    names = {"/a/empty": "recreate", "/b/empty": "possibly-deleted", "/b/deleted": "possibly-deleted"}
    assert restore_backup(cluster) == ({}, {}, names)
    assert_trees_equal(omit_paths(assert_usable(cluster), []), omit_paths(expected, ["/b/empty"]), FIELDS)


def lose_journaled_project(cluster, include_header=False):
    """Only the journal had the project at the time of the backup. Returns the tree before the damage."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/top/", 0, 0, 0o755), ("/closed/", ALICE, GROUP, 0o755)])
        client.call_function(create_entries, [("/changed", ALICE, GROUP, 0o644)])
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.call_function(create_project)
        client.mknod("/top/links/fifo", stat.S_IFIFO | 0o620)
        client.write_file("/top/deleted_earlier")
        client.unlink("/top/deleted_earlier")
        client.chmod("/changed", 0o600)
        client.chmod("/closed", 0o700)
        client.write_file("/closed/secret", b"secret")
        client.sync_fs()
    cluster.run_nsrebuild("backup")
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0, include_header)
    cluster.recover_filesystem()
    return expected


LOST_UPDATES = ["/changed", "/closed", "/closed/secret"]


@pytest.mark.parametrize("include_header", [False, True])
def test_lost_journal(cluster, include_header):
    expected = lose_journaled_project(cluster, include_header)
    assert "/top/d" not in cluster.snapshot_tree()
    _, reasons, names = restore_backup(cluster)
    assert reasons == {}
    assert {path for path, code in names.items() if code not in ("recreate", "move")} == set(LOST_UPDATES)
    assert names["/top/d/sub/marker"] == "recreate"
    assert_virtual_xattrs(cluster)
    cluster.wait_until_purged()
    tree = assert_usable(cluster)
    assert "/closed/secret" not in tree
    assert tree["/top/d/file"].inode == expected["/top/d/file"].inode
    assert_trees_equal(omit_paths(tree, LOST_UPDATES), omit_paths(expected, LOST_UPDATES), FIELDS)


def test_killed_command_replaces_no_name(cluster):
    expected = lose_journaled_project(cluster)
    # The second command stops after /top/d, and before the next level.
    for log_line in ("new entries", f"sent the entry of inode {expected['/top/d'].inode:#x}"):
        process = start_until_logged(cluster, log_line, COMMAND, *LATEST, "--yes")
        process.kill()
        process.wait()
    # This command ends the killed one's session.
    cluster.run_nsrebuild(COMMAND, *LATEST, expected_code=EXIT_PAUSED)
    with cluster.mount_client({"client_mount_uid": str(BOB), "client_mount_gid": str(BOB)}) as client:
        client.make_directories("/elsewhere")
        client.symlink("/elsewhere", "/top/d/sub")
        client.write_file("/top/d/file", b"of another user")
        user_entries = {path: client.snapshot_tree(path)[path] for path in ("/top/d/sub", "/top/d/file")}
    names = restore_backup(cluster)[2]
    assert {
        path: code for path, code in names.items() if code not in ("recreate", "move", "update-lost")
    } == {
        "/top/d/sub": "name-taken",
        "/top/d/file": "name-taken",
        "/top/d/sub/empty": "parent-missing",
        "/top/d/sub/marker": "parent-missing",
    }
    assert "pending" not in [record["outcome"] for record in read_change_log(cluster)]
    tree = cluster.snapshot_tree()
    assert {path: tree[path] for path in user_entries} == user_entries
    assert not [path for path in tree if path.startswith("/elsewhere/")]
    assert expected["/top/d/file"].inode in [entry.inode for entry in tree.values()]
    paths = ["/top/d", "/top/d/symlink", f"/top/d/{ODD_NAME}", "/top/links", "/top/links/fifo"]
    assert_trees_equal(
        {path: tree[path] for path in paths}, {path: expected[path] for path in paths}, FIELDS[:-1]
    )


@pytest.mark.parametrize("loses_dirfrag", [False, True])
def test_entry_that_was_deleted_after_the_backup_does_not_return(cluster, loses_dirfrag):
    """Without its header, the lost journal seems to include the creation."""
    with cluster.mount_client() as client:
        client.mkdir("/d", 0o755)
        client.write_file("/d/marker")
        client.sync_fs()
        cluster.run_nsrebuild("backup")
        client.unlink("/d/marker")
        inode = client.get_inode("/d")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *[inode] * loses_dirfrag)
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert restore_backup(cluster)[2] == {"/d/marker": "possibly-deleted"}
    assert "/d/marker" not in cluster.snapshot_tree()


def test_other_inode_with_the_same_number_and_name(cluster):
    """Only the lost journal had the first file, and the inode table is reset after that repair."""
    with cluster.mount_client() as client:
        client.write_file("/f")
        client.chown("/f", ALICE, GROUP)
        inode = client.get_inode("/f")
        client.sync_fs()
    cluster.run_nsrebuild("backup")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem()
    cluster.fail_flushed_filesystem()
    cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:0", "reset", "inode")
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/f", BOB, GROUP, 0o600)])
        assert client.get_inode("/f") == inode
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, ROOT_INODE, "f")
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem()
    assert restore_backup(cluster) == ({}, {"/f": "other-inode"}, {})
