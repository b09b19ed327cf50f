"""Compares views by dentry and by inode, so that a directory that moved is one difference."""

import dataclasses

from harness.tree import LOST_AND_FOUND, is_within
from harness.views import HEAD_SNAP_ID, INODE_FIELDS, get_location

MISSING_NAME = "missing name"
UNEXPECTED_NAME = "unexpected name"
LOST_FOUND_NAME = "name in lost+found"
MISSING_SNAPSHOT = "missing snapshot"
UNEXPECTED_SNAPSHOT = "unexpected snapshot"
DATA_KINDS = {"size", "content"}
NAME_KINDS = {MISSING_NAME, UNEXPECTED_NAME, "nlink"}
ENTRY_KINDS = {*NAME_KINDS, *INODE_FIELDS}
LOST_FOUND_DEPTH = 4


@dataclasses.dataclass(frozen=True)
class Difference:
    kind: str  # One of the constants above, or of INODE_FIELDS.
    view: object  # The View that has `path`: the actual one, unless something is missing.
    path: str
    expected: object = None  # For INODE_FIELDS, the ViewEntry before the crash.

    @property
    def entry(self):
        return self.view.tree[self.path]

    @property
    def location(self):
        return get_location(self.view, self.path)

    def __str__(self):
        text = f"{self.kind}: {self.path!r} ({self.entry.inode:x})"
        if self.view.snap_id != HEAD_SNAP_ID:
            text += f" at snapshot id {self.view.snap_id}"
        if not self.expected:
            return f"{text} in directory {self.location[0]:x}"
        actual_value, expected_value = getattr(self.entry, self.kind), getattr(self.expected, self.kind)
        return f"{text}: {actual_value!r:.120}, expected {expected_value!r:.120}"


def list_unmatched_paths(view, other_view):
    """Returns the paths whose dentry `other_view` lacks, although it has their directory."""
    dentries = {(get_location(other_view, path), entry.inode) for path, entry in other_view.tree.items()}
    inodes = {inode for _, inode in dentries}
    return [
        path
        for path, entry in view.tree.items()
        if (get_location(view, path), entry.inode) not in dentries and get_location(view, path)[0] in inodes
    ]


def compare_view(actual, expected):
    for path in list_unmatched_paths(expected, actual):
        yield Difference(MISSING_NAME, expected, path)
    for path in list_unmatched_paths(actual, expected):
        if path != LOST_AND_FOUND:
            yield Difference(UNEXPECTED_NAME, actual, path)
    expected_entries = {entry.inode: entry for entry in expected.tree.values()}
    for path, entry in actual.tree.items():
        if is_within(path, LOST_AND_FOUND) and path.count("/") == LOST_FOUND_DEPTH:
            yield Difference(LOST_FOUND_NAME, actual, path)
        if expected_entry := expected_entries.get(entry.inode):
            for field in INODE_FIELDS:
                if getattr(entry, field) != getattr(expected_entry, field):
                    yield Difference(field, actual, path, expected_entry)
                    if field == "file_type":
                        break


def compare_views(actual, expected):
    for name, view in (expected | actual).items():
        if name in actual and name in expected:
            yield from compare_view(actual[name], expected[name])
        else:
            yield Difference(UNEXPECTED_SNAPSHOT if name in actual else MISSING_SNAPSHOT, view, view.root)
