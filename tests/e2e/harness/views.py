"""The head and every snapshot of a filesystem, with times in nanoseconds, layouts and pins."""

import collections
import dataclasses
import errno
import hashlib
import math
import posixpath
import stat
import time

from harness.times import read_times
from harness.tree import ALL_FIELDS, LOST_AND_FOUND, Entry, exclude_subtree, list_differences, make_entry

HEAD = "head"
HEAD_SNAP_ID = 2**64 - 2
ROOT_INODE = 1
TIME_FIELDS = ("mtime", "ctime", "btime")
INODE_FIELDS = (*ALL_FIELDS, *TIME_FIELDS, "layout", "export_pin")
VIEW_FIELDS = (*INODE_FIELDS, "snapshot_names")

Layout = collections.namedtuple("Layout", "stripe_unit stripe_count object_size pool namespace")


@dataclasses.dataclass(frozen=True)
class ViewEntry(Entry):
    ctime: int
    btime: int
    layout: Layout  # None for a symlink, and for a directory that inherits its layout.
    export_pin: int  # Of a directory in the head, like snapshot_names.
    snapshot_names: list  # The listing of .snap, which includes the snapshots of past and present ancestors.
    digest: str  # compute_content_digest of a regular file.


@dataclasses.dataclass(frozen=True)
class View:
    root: str  # "/" or "<directory>/.snap/<name>".
    snap_id: int
    tree: dict


def get_location(view, path):
    """The root of a view has the parent 0."""
    directory, name = posixpath.split(path)
    return 0 if path == view.root else view.tree[directory].inode, name


def compute_content_digest(data):
    """Ignores trailing zeros: a hole at the end of a file leaves no trace in its objects."""
    return hashlib.sha256(data.rstrip(b"\0")).hexdigest()


class ViewReader:
    def __init__(self, filesystem):
        self.filesystem = filesystem

    def read_virtual_xattr(self, path, name):
        try:
            return self.filesystem.getxattr(path, name).decode()
        except OSError as error:
            if error.errno != errno.ENODATA:
                raise
            return None

    def read_layout(self, path, xattr_name):
        if (text := self.read_virtual_xattr(path, xattr_name)) is None:
            return None
        values = dict(item.split("=") for item in text.rstrip("\0").split())
        striping = (int(values[field]) for field in Layout._fields[:3])
        return Layout(*striping, values["pool"], values.get("pool_namespace", ""))

    def read_entry(self, path, status, is_head):
        filesystem = self.filesystem
        ctime, mtime, btime = read_times(filesystem, path)
        data = layout = export_pin = snapshot_names = digest = None
        if stat.S_ISREG(status.st_mode):
            data = filesystem.read_file(path) if status.st_size else b""
            layout, digest = self.read_layout(path, "ceph.file.layout"), compute_content_digest(data)
        elif stat.S_ISDIR(status.st_mode) and is_head:
            layout = self.read_layout(path, "ceph.dir.layout")
            export_pin = int(self.read_virtual_xattr(path, "ceph.dir.pin") or -1)
            snapshot_names = filesystem.list_directory(posixpath.join(path, ".snap"))
        length, names = filesystem.llistxattr(path)
        xattrs = {
            name.decode(): filesystem.lgetxattr(path, name) for name in names[:length].split(b"\0") if name
        }
        entry = make_entry(
            status, lambda: data, lambda: filesystem.readlink(path, 4097)[: status.st_size], xattrs, mtime
        )
        return ViewEntry(*vars(entry).values(), ctime, btime, layout, export_pin, snapshot_names, digest)

    def read_view(self, root, is_head=False):
        entries = self.filesystem.walk_tree(root)
        tree = {path: self.read_entry(path, status, is_head) for path, status in entries}
        # libcephfs reports the snapshot id as the device number.
        return View(root, entries[0][1].st_dev, tree)


def read_client_views(filesystem):
    reader = ViewReader(filesystem)
    views = {HEAD: reader.read_view("/", is_head=True)}
    for path, entry in views[HEAD].tree.items():
        for name in entry.snapshot_names or ():
            if not name.startswith("_"):
                assert name not in views, f"{path} and {views[name].root} have the same snapshot name"
                views[name] = reader.read_view(posixpath.join(path, ".snap", name))
    return views


def read_views(cluster):
    """Returns a View for HEAD and for each snapshot name, read through a new client."""
    with cluster.mount_client() as client:
        return client.call_function(read_client_views)


def merge_views(views):
    """Returns one tree with the entries of all views, except for the head's lost+found."""
    return exclude_subtree({path: entry for view in views.values() for path, entry in view.tree.items()})


def mask_new_values(views, old_views, start_time):
    """Returns `views` without what differs between two runs of the same operations on copies of `old_views`.

    That is the times from `start_time` to now, new inode numbers, and lost+found in new root snapshots.
    It is also a directory's times in a new snapshot and the root's ctime in any, which depend on when the MDS
    last gathered the fnodes.
    """
    old_inodes = {entry.inode for entry in merge_views(old_views).values()}
    new_inodes = {}
    end_time = time.time_ns()
    # The MDS keeps or replaces an uninitialized mtime in the future, depending on the client's caps.
    future_inodes = {entry.inode for entry in merge_views(old_views).values() if entry.mtime > end_time}

    def mask_entry(entry, is_in_new_snapshot):
        threshold = 0 if is_in_new_snapshot and entry.is_directory else start_time
        limit = math.inf if entry.inode in future_inodes else end_time
        values = {field: "new" for field in TIME_FIELDS if threshold <= getattr(entry, field) <= limit}
        if entry.inode == ROOT_INODE:
            values["ctime"] = "new"
        if entry.inode not in old_inodes:
            values["inode"] = new_inodes.setdefault(entry.inode, -len(new_inodes) - 1)
        if entry.snapshot_names:
            # Which of the ancestors' snapshots are listed depends on the MDS's cache.
            values["snapshot_names"] = [name for name in entry.snapshot_names if not name.startswith("_")]
        return dataclasses.replace(entry, **values)

    def mask_view(name, view):
        is_old_snapshot = name != HEAD and name in old_views
        excluded_path = LOST_AND_FOUND if is_old_snapshot else view.root.rstrip("/") + LOST_AND_FOUND
        tree = exclude_subtree(view.tree, excluded_path)
        tree = {path: mask_entry(tree[path], name not in old_views) for path in sorted(tree)}
        return dataclasses.replace(view, tree=tree)

    return {name: mask_view(name, views[name]) for name in sorted(views)}


def list_view_differences(actual, expected):
    return list_differences(merge_views(actual), merge_views(expected), VIEW_FIELDS)
