"""Corrections for the defects that the reference copy shows. docs/testing.md lists them."""

import dataclasses

from harness.tree import summarize_content
from harness.views import HEAD, HEAD_SNAP_ID, compute_content_digest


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
            tree[path] = dataclasses.replace(entry, size=len(data), **values)
            inodes.add(entry.inode)
    return inodes


def mask_file_data(views, inodes):
    def mask_entry(entry):
        return dataclasses.replace(entry, size=None, content=None) if entry.inode in inodes else entry

    return {
        name: dataclasses.replace(view, tree={path: mask_entry(entry) for path, entry in view.tree.items()})
        for name, view in views.items()
    }
