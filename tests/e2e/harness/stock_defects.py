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

    Replay can drop a stored snapshot dentry or old inode, and purge or truncate a snapshot's file. A value
    is taken from `recovered_views` only if the records or objects in `evidence` have it.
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
            if copy and (copy.last != HEAD_SNAP_ID or copy.nlink == 0):
                if get_attributes(view.tree[path]) != get_attributes(entry) == get_attributes(copy):
                    corrections[path] = entry
            if entry.digest != view.tree[path].digest and entry.layout:
                data = evidence.assemble_content(entry.inode, view.snap_id, entry.layout)
                if entry.digest == compute_content_digest(data[: view.tree[path].size]):
                    values = {"content": entry.content, "digest": entry.digest}
                    corrections.setdefault(path, dataclasses.replace(view.tree[path], **values))
        view.tree.update(corrections)
        inodes |= {entry.inode for entry in corrections.values()}
    return inodes


def correct_reintegration_times(views, recovered_views, evidence, start_time):
    """Corrects the head of `views`, where either copy has a directory time after `start_time`.

    Whenever an MDS gets to move a stray to its remaining hard link, it sets that directory's times.
    """
    directories = {
        location[0] for location, inodes in evidence.occupants.items() if inodes & evidence.linked_inodes
    }
    tree, recovered_tree = views[HEAD].tree, recovered_views[HEAD].tree
    for path in tree.keys() & recovered_tree.keys():
        entry = recovered_tree[path]
        if entry.inode in directories and max(tree[path].mtime, entry.mtime) >= start_time:
            tree[path] = dataclasses.replace(tree[path], mtime=entry.mtime, ctime=entry.ctime)


def exclude_verified_entries(views, recovered_views, original_snapshots, corrected_inodes):
    """Returns `views` without `corrected_inodes`, and without what is unchanged in the recovered snapshots.

    Later use of a hard link can alter a snapshot, which the recovered copy need not repeat.
    """

    def is_unchanged(name, path):
        if name == HEAD or name not in original_snapshots.keys() & recovered_views.keys():
            return False
        original = original_snapshots[name]
        return recovered_views[name].tree.get(path) == original.tree.get(original.root + path.split(name)[1])

    def filter_tree(name, tree):
        return {
            path: entry
            for path, entry in tree.items()
            if entry.inode not in corrected_inodes and not is_unchanged(name, path)
        }

    return {
        name: dataclasses.replace(view, tree=filter_tree(name, view.tree)) for name, view in views.items()
    }
