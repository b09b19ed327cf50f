"""Uses a filesystem that was recovered from damage: `restore-attributes`, and a change of every inode."""

import stat

from harness.restore import get_ownership, restore_attributes, write_listing
from harness.views import HEAD, read_views

SNAPSHOT_FIELDS = ("mode", "uid", "gid", "size", "digest")
LATER_UID = 3000


def change_inodes(filesystem, tree):
    for path, entry in {entry.inode: (path, entry) for path, entry in tree.items()}.values():
        if entry.file_type == stat.S_IFREG:
            filesystem.write_file(path, b"later use", entry.size)
        if entry.file_type != stat.S_IFLNK and path != "/":
            filesystem.chown(path, LATER_UID, LATER_UID)
            filesystem.chmod(path, 0o777)
    filesystem.sync_fs()


def list_wrong_restorations(tree, recovered_tree, original_tree):
    """An inode keeps its owner and mode, or gets those of the original.

    The listing has no ACLs, so the group and the others may get fewer bits.
    """
    former_entries = {entry.inode: entry for entry in recovered_tree.values()}
    original_entries = {entry.inode: entry for entry in original_tree.values()}
    problems = []
    for path, entry in tree.items():
        former, original = former_entries.get(entry.inode), original_entries.get(entry.inode)
        ownership = get_ownership(entry)
        is_restored = original and ownership in [
            (original.uid, original.gid, original.mode & ~bits) for bits in range(0o100)
        ]
        if not is_restored and not (former and ownership == get_ownership(former)):
            problems.append(f"{path!r} ({entry.inode:x}) has the owner, group and mode {ownership}")
    return problems


def restore_from_listing(cluster, recovered_tree, original_tree):
    """Returns the problems."""
    restore_attributes(cluster, "--listing", write_listing(cluster.directory / "listing.csv", original_tree))
    return list_wrong_restorations(cluster.snapshot_tree(), recovered_tree, original_tree)


def change_head_and_compare_snapshots(cluster, former_views):
    """Returns the description of each change of a snapshot since `former_views`, by inode and field."""
    with cluster.mount_client() as client:
        client.call_function(change_inodes, client.snapshot_tree())
    views = read_views(cluster)
    return {
        (former.inode, field): f"{field} of {path!r} ({former.inode:x}) has become {getattr(entry, field)}"
        for name in former_views.keys() - {HEAD}
        for path, former in former_views[name].tree.items()
        if (entry := views[name].tree.get(path))
        for field in SNAPSHOT_FIELDS
        if getattr(entry, field) != getattr(former, field)
    }
