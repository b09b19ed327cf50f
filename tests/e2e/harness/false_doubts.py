"""Checks that the evidence shows the doubt that each finding of severity `review` reports."""

import posixpath
import re

from harness.differences import list_unmatched_paths
from harness.feature_workload import LEFTOVER_DATA
from harness.surviving_records import has_leftover_data
from harness.tree import find_paths, is_within
from harness.views import HEAD, HEAD_SNAP_ID, get_location


def has_data_in_first_object(contents):
    return any(data and data != LEFTOVER_DATA for (_, _, index), data in contents.items() if index == 0)


def is_in_subtree(ancestors, subtrees):
    """Returns whether `subtrees` has all dirfrags of the first of `ancestors`, which end with the root."""
    bound_inodes = {inode for bounds in subtrees.values() for inode, _ in bounds}
    nearest = next((inode for inode in ancestors if inode in bound_inodes or (inode, 0) in subtrees), None)
    return (nearest, 0) in subtrees


class FalseDoubtChecker:
    """A doubt need not match a difference, since the recovery cannot know what a lost record held."""

    def __init__(self, loss_checker):
        self.checker = loss_checker
        self.evidence = loss_checker.surviving
        self.is_journal_damaged = loss_checker.is_journal_damaged()

    def list_false_findings(self, findings):
        doubts = [finding for finding in findings if finding["severity"] == "review"]
        true_doubts = list(filter(self.has_cause, doubts))
        return [
            finding
            for finding in doubts
            if finding not in true_doubts and not self.summarizes_doubt(finding, true_doubts)
        ]

    def has_cause(self, finding):
        code, inode = finding["code"], int(finding["inode"], 16)
        if code == "entries-uncertain":
            return (self.is_journal_damaged and self.may_lack_dentries(inode)) or self.has_missing_name(inode)
        if code == "journal-torn":
            return int(re.match(r"rank (\d+):", finding["detail"])[1]) in self.evidence.torn_journal_ranks
        if code == "subtree-uncertain":
            return self.is_subtree_uncertain(inode, finding["path"], set(finding["lost_changes"]["ranks"]))
        if code == "attributes-uncertain" and "lost dirfrag" in finding["detail"]:
            parents = self.checker.original.list_parents(inode)
            return bool(self.evidence.copies[inode]) and any(map(self.may_lack_dentries, parents))
        if code == "attributes-uncertain":
            return self.is_journal_damaged and len(self.evidence.copies[inode]) > 1
        if code == "owner-inferred":
            return self.checker.infers_owners
        return self.is_journal_damaged or self.is_near_damage(inode) or self.is_ambiguous(code, inode)

    def may_lack_dentries(self, directory):
        is_unstored = self.is_journal_damaged and not self.evidence.dirfrags[directory]
        return is_unstored or self.checker.has_lost_fnode(directory)

    def is_subtree_uncertain(self, directory, path, ranks):
        """The journal of each of `ranks` is damaged, and no intact journal has `directory` in a subtree."""
        original, surviving = self.checker.original.journal_objects, self.evidence.journal_objects
        intact_ranks = {rank for rank in original if original[rank] == surviving.get(rank)}
        tree = self.checker.actual_views[HEAD].tree
        if not ranks or not ranks <= original.keys() - intact_ranks:
            return False
        if path not in find_paths(tree, directory) or not tree[path].is_directory:
            return False
        # A directory that the recovery has moved may have left its subtree.
        expected_tree = self.checker.expected_views[HEAD].tree
        ancestors = [
            entry.inode for ancestor, entry in sorted(tree.items(), reverse=True) if is_within(path, ancestor)
        ]
        # So does one that a rename has taken from a peer, which keeps its dirfrags.
        if path not in find_paths(expected_tree, directory) or self.is_renamed_by_peer(directory, ranks):
            ancestors = [directory]
        return not any(is_in_subtree(ancestors, self.evidence.subtrees[rank] or {}) for rank in intact_ranks)

    def is_renamed_by_peer(self, directory, ranks):
        original = self.checker.original
        return any(
            dentry.inode == directory and not dentry.version and dentry.source == f"journal {rank}"
            for location in original.list_peer_destinations(directory)
            for dentry in original.dentries[location]
            for rank in ranks
        )

    def has_missing_name(self, directory):
        actual, expected = self.checker.actual_views[HEAD], self.checker.expected_views[HEAD]
        return any(
            get_location(expected, path)[0] == directory for path in list_unmatched_paths(expected, actual)
        )

    def is_near_damage(self, inode):
        directories = {inode, *self.checker.original.list_parents(inode)}
        return self.checker.has_lost_record(inode) or any(map(self.checker.has_lost_fnode, directories))

    def is_ambiguous(self, code, inode):
        """Returns whether complete records of `inode` can leave the doubt `code`."""
        evidence, copies, views = self.evidence, self.evidence.copies[inode], self.checker.actual_views
        if code == "mtime-uncertain":
            return any(copy.writer_count for copy in copies)
        if code == "data-uncertain":
            # The holes of every file are uncertain in a PG that has lost an object.
            if self.checker.has_lost_data_objects() and self.is_sparse(inode):
                return True
            is_nonempty = any(copy.size for copy in copies) or evidence.has_data(inode)
            contents = (evidence.data_objects[inode, view.snap_id] for view in views.values())
            return is_nonempty and not all(map(has_data_in_first_object, contents))
        if code == "data-unreferenced":
            return has_leftover_data(evidence, inode)
        if code == "object-size-inferred":
            return not copies and not any(evidence.backtrace_layouts[inode].values())
        if code == "link-removed":
            locations = {get_location(views[HEAD], path) for path in find_paths(views[HEAD].tree, inode)}
            # A later dentry at the link's name records its removal.
            return any(
                dentry == evidence.get_dentry(dentry.location, HEAD_SNAP_ID)
                and not dentry.copies
                and dentry.location not in locations
                for dentry in evidence.list_inode_dentries(inode)
            )
        if code == "location-uncertain":
            versions, copy = evidence.versions[inode].values(), evidence.get_copy(inode, HEAD_SNAP_ID)
            return len(versions) > 1 and copy is not None and max(versions) > copy.version
        return False

    def is_sparse(self, inode):
        return any(
            entry.size > sum(map(len, self.evidence.data_objects[inode, view.snap_id].values()))
            for view in self.checker.actual_views.values()
            for entry in view.tree.values()
            if entry.inode == inode
        )

    def summarizes_doubt(self, finding, true_doubts):
        """`snapshot-uncertain` repeats the findings of the inodes in its snapshot."""
        view = self.checker.actual_views.get(posixpath.basename(finding.get("path", "")))
        inodes = {entry.inode for entry in view.tree.values()} if view else ()
        return finding["code"] == "snapshot-uncertain" and any(
            int(other["inode"], 16) in inodes for other in true_doubts
        )
