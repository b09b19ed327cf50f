"""What a listing cannot show gives no access, and what `find -printf` writes applies or is rejected."""

import stat
import time

import pytest

from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.process import wait_for_later_second
from harness.restore import COMMAND, create_entries, lose_dirfrags, restore_attributes, write_listing
from test_snapshot_access import OTHER_UID, OWNER_UID, read_as_other_user

ALICE, BOB, GROUP = 1001, 1002, 2001
COLLEAGUE_UID = 1003
HEADER = "inode\tpath\tuid\tgid\tmode\tmtime\ttarget\n"
FILES = [f"/d/m{index}" for index in range(5)]


def write_find_listing(path, tree, mount_point="/mnt/cephfs"):
    """Writes what `find -printf '%i\\t%p\\t%U\\t%G\\t%M\\t%T@\\t%l\\n'` prints."""
    lines = [HEADER]
    for name, entry in tree.items():
        target = entry.content.decode() if entry.file_type == stat.S_IFLNK else ""
        mode = stat.filemode(entry.file_type | entry.mode)
        mtime = f"{entry.mtime.timestamp():.10f}"
        fields = (entry.inode, mount_point + name, entry.uid, entry.gid, mode, mtime, target)
        lines.append("\t".join(map(str, fields)) + "\n")
    path.write_text("".join(lines))
    return path


def restore_listing(cluster, tmp_path, targets=("first", "last"), mtime=1_500_000_000):
    """The two symlinks sort before and after FILES. Returns the exit code, their uids and both targets."""
    with cluster.mount_client() as client:
        entries = [("/d/", ALICE, GROUP, 0o755), *((path, ALICE, GROUP, 0o640) for path in FILES)]
        client.call_function(create_entries, entries)
        client.utime(FILES[0], (mtime, mtime))
        for path, target in zip(("/d/a", "/d/z"), targets):
            client.symlink(target, path)
    listing_path = write_find_listing(tmp_path / "owners.tsv", lose_dirfrags(cluster, ["/d"]))
    options = ("--listing", listing_path, "--listing-prefix", "/mnt/cephfs", "--yes")
    result = cluster.run_nsrebuild(COMMAND, *options, expected_code=None)
    tree = cluster.snapshot_tree()
    restored_targets = tuple(tree[path].content.decode() for path in ("/d/a", "/d/z"))
    return result.returncode, {tree[path].uid for path in FILES}, restored_targets


def test_mtime_of_one_second_is_accepted(cluster, tmp_path):
    """Nix, Guix and many container images give their files this mtime."""
    assert restore_listing(cluster, tmp_path, mtime=1) == (0, {ALICE}, ("first", "last"))


def test_quote_in_a_target_swallows_no_line(cluster, tmp_path):
    targets = ('"my', 'data"')
    assert restore_listing(cluster, tmp_path, targets) in [(2, {0}, targets), (2, {0}, ("", ""))]


def create_filesystem(start_cluster, directory, name, uid):
    cluster = start_cluster()
    with cluster.mount_client() as client:
        entries = [(f"{directory}/", uid, GROUP, 0o755), (f"{directory}/{name}", uid, GROUP, 0o600)]
        client.call_function(create_entries, entries)
    return cluster


def restore_foreign_listing(start_cluster, tmp_path):
    """Both filesystems number their inodes alike, and share no path. Returns the uid of ALICE's file."""
    cluster = create_filesystem(start_cluster, "/alice", "diary", ALICE)
    other_tree = create_filesystem(start_cluster, "/bob", "job.log", BOB).snapshot_tree()
    listing_path = write_find_listing(tmp_path / "scratch.tsv", other_tree, "/mnt/scratch")
    lose_dirfrags(cluster, ["/alice"])
    cluster.run_nsrebuild(COMMAND, "--listing", listing_path, "--yes", expected_code=2)
    return cluster.snapshot_tree()["/alice/diary"].uid


def test_listing_of_another_filesystem_changes_nothing(start_cluster, tmp_path):
    assert restore_foreign_listing(start_cluster, tmp_path) == 0


def read_after_listing_of_modes(cluster):
    """The file has mode 0600 and group 2000. `setfacl -m u:1003:r` makes `find` print 0640."""
    entries = [("/d/", 0, 0, 0o755), ("/d/file", OWNER_UID, OTHER_UID, 0o600)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.setxattr("/d/file", ACCESS_ACL, encode_acl(6, 0, 0, (NAMED_USER, 4, COLLEAGUE_UID)), 0)
    assert read_as_other_user(cluster, "/d/file") is None
    listing_path = write_listing(cluster.directory / "listing.csv", cluster.snapshot_tree())
    lose_dirfrags(cluster, ["/d"])
    restore_attributes(cluster, "--listing", listing_path)
    return read_as_other_user(cluster, "/d/file")


def test_acl_mask_does_not_become_group_access(cluster):
    assert read_after_listing_of_modes(cluster) is None


def read_after_replacement(cluster, renamed_type, has_inodes):
    """After the listing, an older private file takes the path /current/file of a public one."""
    entries = [("/current/", 0, 0, 0o755), ("/current/file", OTHER_UID, OTHER_UID, 0o644)]
    entries += [("/next/", 0, 0, 0o755), ("/next/file", OWNER_UID, OWNER_UID, 0o600)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.write_file("/next/file", b"secret")
    cluster.flush_journals()
    listing_path = write_listing(cluster.directory / "listing.csv", cluster.snapshot_tree(), has_inodes)
    wait_for_later_second(time.time() + 1)  # The renames must be in a later second than the listing.
    with cluster.mount_client() as client:
        if renamed_type == "directory":
            client.rename("/current", "/previous")
            client.rename("/next", "/current")
        else:
            client.rename("/next/file", "/current/file")
    assert read_as_other_user(cluster, "/current/file") is None
    lose_dirfrags(cluster, ["/current"])
    restore_attributes(cluster, "--listing", listing_path)
    return read_as_other_user(cluster, "/current/file")


def test_line_without_an_inode_does_not_apply_below_a_renamed_directory(cluster):
    assert read_after_replacement(cluster, "directory", has_inodes=False) is None


@pytest.mark.parametrize("renamed_type, has_inodes", [("directory", True), ("file", False)])
def test_control_line_with_an_inode_or_renamed_file(cluster, renamed_type, has_inodes):
    assert read_after_replacement(cluster, renamed_type, has_inodes) is None
