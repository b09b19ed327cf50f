"""Corrections for the defects that the reference copy shows. docs/testing.md lists them."""

import dataclasses
import operator

from harness.losses import list_unmatched_paths, get_location
from harness.scenario import replay_journals
from harness.tree import select_subtree, summarize_content
from harness.views import HEAD, HEAD_SNAP_ID, compute_content_digest

get_attributes = operator.attrgetter("inode", "mode", "uid", "gid", "size", "mtime", "ctime")


def correct_probed_sizes(views, evidence):
    """Corrects the head of `views`, and returns the inodes that it changed.

    If the data of an open striped file ends in its first object set, the MDS's file recovery takes the size
    from the last object of that set alone, even if that object does not exist.
    """
    tree, inodes = views[HEAD].tree, set()
    for path, entry in tree.items():
        if entry.is_directory or not entry.layout or entry.layout.stripe_count == 1:
            continue
        copy = evidence.get_copy(entry.inode, HEAD_SNAP_ID)
        data = bytes(evidence.assemble_content(entry.inode, HEAD_SNAP_ID, entry.layout))
        if not copy.writer_count or len(data) > entry.layout.stripe_count * entry.layout.object_size:
            continue
        data = data.ljust(copy.size, b"\0")
        if len(data) != entry.size:
            values = {"content": summarize_content(data), "digest": compute_content_digest(data)}
            if not data:
                values |= {"mtime": copy.mtime, "ctime": copy.ctime}
            tree[path] = dataclasses.replace(entry, size=len(data), **values)
            inodes.add(entry.inode)
    return inodes


def correct_snapshot_listings(views, cluster):
    """After replay, a rank can cache a directory under the wrong snap realm until it restarts."""
    cluster.flush_journals()
    replay_journals(cluster)
    tree = views[HEAD].tree
    with cluster.mount_client() as client:
        for path, entry in tree.items():
            if entry.is_directory:
                tree[path] = dataclasses.replace(entry, snapshot_names=client.list_directory(f"{path}/.snap"))


def correct_snapshots(views, recovered_views, evidence):
    """Corrects the snapshots of `views`, and returns the inodes that it changed.

    Replay can drop a stored snapshot dentry or old inode. An entry is taken from `recovered_views` only if
    `evidence` has such a record with the same values.
    """
    inodes = set()
    for name in (views.keys() & recovered_views.keys()) - {HEAD}:
        view, recovered = views[name], recovered_views[name]
        corrections = {}
        for path in list_unmatched_paths(recovered, view):
            dentry = evidence.get_dentry(get_location(recovered, path), view.snap_id)
            if dentry and dentry.last != HEAD_SNAP_ID and dentry.inode == recovered.tree[path].inode:
                corrections |= select_subtree(recovered.tree, path)
        for path in view.tree.keys() & recovered.tree.keys():
            entry = recovered.tree[path]
            copy = evidence.get_copy(entry.inode, view.snap_id)
            if copy and copy.last != HEAD_SNAP_ID:
                if get_attributes(view.tree[path]) != get_attributes(entry) == get_attributes(copy):
                    corrections[path] = entry
        view.tree.update(corrections)
        inodes |= {entry.inode for entry in corrections.values()}
    return inodes


def restore_unchanged_snapshots(later_views, old_views, recovered_views):
    """Corrects `later_views`. Later use can alter an old snapshot, which the recovered copy need not repeat."""
    for name in (later_views.keys() & old_views.keys() & recovered_views.keys()) - {HEAD}:
        tree, old_tree = later_views[name].tree, old_views[name].tree
        for path in tree.keys() | recovered_views[name].tree.keys():
            old_entry = old_tree.get(old_views[name].root + path.partition(name)[2])
            if recovered_views[name].tree.get(path) == old_entry:
                tree[path] = old_entry
                if old_entry is None:
                    del tree[path]


def exclude_inodes(views, inodes):
    def filter_tree(tree):
        return {path: entry for path, entry in tree.items() if entry.inode not in inodes}

    return {name: dataclasses.replace(view, tree=filter_tree(view.tree)) for name, view in views.items()}
