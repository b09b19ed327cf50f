"""Reads a tree with a key that is restricted to a path, as root and as a user without privileges."""

import os
import posixpath
import stat

from harness.access_model import list_rights
from harness.feature_workload import READER_UID, SUBVOLUME
from harness.tree import is_within
from harness.views import HEAD


def list_denied_paths(filesystem, paths):
    denied_paths = set()
    for path in paths:
        try:
            filesystem.close(filesystem.open(path.removeprefix(SUBVOLUME), os.O_RDONLY))
        except PermissionError:
            denied_paths.add(path)
    return denied_paths


def build_reader_tree(views):
    """Returns the entries below the key's path, in the head and the snapshots, with a searchable root."""
    tree = {"/": views[HEAD].tree["/"]}
    for view in views.values():
        tree |= {path: entry for path, entry in view.tree.items() if is_within(path, SUBVOLUME)}
        if view is not views[HEAD] and is_within(view.root, SUBVOLUME):
            snapshot_directory = posixpath.dirname(view.root)
            tree[snapshot_directory] = views[HEAD].tree[posixpath.dirname(snapshot_directory)]
    return tree


def read_denied_paths(cluster, paths, uid):
    keyring_path = cluster.directory / "reader.keyring"
    capabilities = ("mon", "allow r", "mds", f"allow r path={SUBVOLUME}", "osd", "allow r")
    cluster.run_tool("ceph", "auth", "get-or-create", "client.reader", *capabilities, "-o", keyring_path)
    conf = {"id": "reader", "keyring": str(keyring_path), "client_mountpoint": SUBVOLUME}
    conf |= {"client_permissions": "true", "client_mount_uid": str(uid), "client_mount_gid": str(uid)}
    with cluster.mount_client(conf) as client:
        return client.call_function(list_denied_paths, sorted(paths))


def read_unexpected_access(cluster, views):
    """Returns (uid, path, is_denied) for each file whose access differs from what the modes and ACLs give.

    The MDS checks a key against the primary dentry's path. What that denies is listed for root only.
    """
    tree = build_reader_tree(views)
    paths = {path for path, entry in tree.items() if entry.file_type == stat.S_IFREG}
    outside_paths = read_denied_paths(cluster, paths, 0)
    paths -= outside_paths
    readable_paths = {path for path, right in list_rights(tree, READER_UID, [READER_UID]) if right == "read"}
    denied_paths = read_denied_paths(cluster, paths, READER_UID)
    return {(0, path, True) for path in outside_paths} | {
        (READER_UID, path, path in denied_paths) for path in denied_paths ^ (paths - readable_paths)
    }


def list_reader_problems(cluster, views, replayed_views, replayed_results, findings):
    """A name of the reference is closed against its mode only if it was there too, or with a finding."""
    tree, replayed_tree = build_reader_tree(views), build_reader_tree(replayed_views)
    reported_inodes = {int(finding["inode"], 16) for finding in findings if finding["severity"] != "repaired"}
    return [
        f"uid {uid} {'cannot' if is_denied else 'can'} read {path!r} ({tree[path].inode:x})"
        for uid, path, is_denied in sorted(read_unexpected_access(cluster, views) - replayed_results)
        if not is_denied
        or (path in replayed_tree and replayed_tree[path].inode in {tree[path].inode} - reported_inodes)
    ]
