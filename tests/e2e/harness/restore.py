"""Trees with lost attributes, and the command that restores them."""

import csv
import io
import json
import posixpath
import time

from harness import damage
from harness.access_model import ACCESS_ACL, format_acl
from harness.process import wait_for_later_second

COMMAND = "restore-attributes"


def create_entries(filesystem, entries):
    """Runs in a client. Each entry is (path, uid, gid, mode), and a directory's path ends with a slash."""
    for path, uid, gid, mode in entries:
        if path.endswith("/"):
            path = path.rstrip("/")
            filesystem.mkdir(path, mode & 0o777)
        else:
            filesystem.write_file(path, posixpath.basename(path).encode(errors="surrogateescape"))
        set_ownerships(filesystem, [path], uid, gid, mode)


def set_ownerships(filesystem, paths, uid, gid, mode):
    """Runs in a client."""
    for path in paths:
        filesystem.chown(path, uid, gid)
        filesystem.chmod(path, mode)


def lose_dirfrags(cluster, paths, *recover_options):
    """Deletes the dirfrags of `paths` and recovers. Returns the tree before the damage."""
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *(tree[path].inode for path in paths))
    # Even a flushed journal has the inodes of open files and of subtree roots.
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem(*recover_options)
    wait_for_later_second(cluster.failure_time)  # For the mtime of a listing: see write_listing.
    return tree


def lose_journal(cluster, *directory_inodes):
    """Crashes the MDS daemons, destroys the journal of rank 0 and the directories' dirfrags, and recovers."""
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    damage.delete_dirfrags(cluster, *directory_inodes)
    cluster.recover_filesystem()


def restore_attributes(cluster, *arguments):
    """Returns the paths that the command has changed, and the reason for each other path that it lists."""
    result = cluster.query_nsrebuild(COMMAND, "--yes", *arguments)
    reasons = {row["path"]: row["reason"] for row in result["closed"] + result["left_alone"]}
    return {row["path"] for row in result["changes"]}, reasons


def read_dry_run(cluster, *arguments):
    return list(csv.DictReader(io.StringIO(cluster.run_nsrebuild(COMMAND, "--dry-run", *arguments).stdout)))


def read_change_log(cluster):
    return [json.loads(line) for line in cluster.run_nsrebuild(COMMAND, "--show-log").stdout.splitlines()]


def get_ownership(entry):
    return entry.uid, entry.gid, entry.mode


def write_rows(path, rows):
    with path.open("w", newline="", errors="surrogateescape") as listing_file:
        writer = csv.DictWriter(listing_file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    return path


def write_listing(path, tree, has_inodes=True):
    if not has_inodes:
        # A line then applies only to an inode that predates the listing, and a repair rounds times up.
        wait_for_later_second(time.time())
    rows = [
        {"path": name, "owner": entry.uid, "group": entry.gid, "mode": f"{entry.file_type | entry.mode:o}"}
        | ({"inode": entry.inode} if has_inodes else {})
        for name, entry in tree.items()
    ]
    return write_rows(path, rows)


def write_listing_with_acls(path, tree):
    rows = []
    for name, entry in tree.items():
        fields = (entry.inode, name, entry.uid, entry.gid, f"{entry.file_type | entry.mode:o}")
        acl = format_acl(entry.xattrs.get(ACCESS_ACL, b""))
        rows.append(dict(zip(("inode", "path", "owner", "group", "mode", "acl"), (*fields, acl))))
    return write_rows(path, rows)
