"""Checks that each finding of severity `lost` is true: the converse of harness.losses."""

import posixpath
import re

from harness.differences import ENTRY_KINDS, compare_views
from harness.losses import list_snap_ids, names_snapshot
from harness.views import HEAD_SNAP_ID


class FalseLossChecker:
    """A finding is true if it matches a difference, or if the damage destroyed the record that it names.

    Only the oracle can know that a destroyed journal, dirfrag or object held nothing that the tree needs.
    """

    def __init__(self, loss_checker):
        self.checker = loss_checker
        self.differences = list(compare_views(loss_checker.actual_views, loss_checker.expected_views))
        self.actual_inodes, self.expected_inodes = (
            {name: {entry.inode for entry in view.tree.values()} for name, view in views.items()}
            for views in (loss_checker.actual_views, loss_checker.expected_views)
        )

    def list_false_findings(self, findings):
        losses = [finding for finding in findings if finding["severity"] == "lost"]
        true_losses = [
            finding for finding in losses if self.has_difference(finding) or self.is_record_destroyed(finding)
        ]
        return [
            finding
            for finding in losses
            if finding not in true_losses and not self.summarizes_loss(finding, true_losses)
        ]

    def has_difference(self, finding):
        inode = int(finding["inode"], 16)
        if finding["code"] == "attributes-lost" and self.checker.surviving.get_copy(inode, HEAD_SNAP_ID):
            return False
        if any(self.checker.is_explained_by(difference, finding) for difference in self.differences):
            return True
        if finding["code"] == "snapshot-incomplete":
            return any(
                names_snapshot(finding, name) for name in self.actual_inodes - self.expected_inodes.keys()
            )
        if finding["code"] == "snapshot-entries-lost":
            return any(
                difference.view.snap_id in list_snap_ids(finding)
                and difference.kind in ENTRY_KINDS
                and difference.location[0] == inode
                for difference in self.differences
            )
        # An inode that has returned is itself a difference, and has no attributes to compare. A directory of
        # lost+found has not returned.
        return self.checker.original.has_record(inode) and any(
            inode in inodes - self.expected_inodes.get(name, set())
            for name, inodes in self.actual_inodes.items()
        )

    def is_record_destroyed(self, finding):
        original, surviving = self.checker.original, self.checker.surviving
        code, inode = finding["code"], int(finding["inode"], 16)
        if code == "journal-damaged":
            rank = int(re.match(r"rank (\d+):", finding["detail"])[1])
            return original.journal_objects.get(rank) != surviving.journal_objects.get(rank)
        if code == "snapshot-lost":
            # The name of a snapshot that was created and removed is in no view.
            return bool(original.snapshot_names - surviving.snapshot_names)
        if code == "dentry-corrupt":
            return inode in surviving.corrupt_directories
        if code == "snapshot-entries-lost":
            # A directory without a dirfrag may have had dentries in any lost journal entry.
            is_unverifiable = self.checker.is_journal_damaged() and not surviving.dirfrags[inode]
            return is_unverifiable or self.checker.has_lost_fnode(inode)
        if code == "entries-missing":
            # An outdated count includes a name whose removal is lost, and so is its dentry or its dirfrag.
            is_count_outdated = self.is_field_outdated(inode, "entry_count")
            return (is_count_outdated and self.checker.is_visibly_damaged(inode)) or any(
                location[0] == inode and occupants - surviving.occupants.get(location, set()) - {None}
                for location, occupants in original.occupants.items()
            )
        if code == "link-count":
            return self.is_field_outdated(inode, "nlink")
        if code == "data-missing":
            key = inode, HEAD_SNAP_ID
            return bool(original.data_objects[key].keys() - surviving.data_objects[key].keys())
        return False

    def is_field_outdated(self, inode, field):
        """Returns whether the damage destroyed the newest value of an InodeCopy's `field`."""
        original_value, surviving_value = (
            getattr(evidence.get_copy(inode, HEAD_SNAP_ID), field, None)
            for evidence in (self.checker.original, self.checker.surviving)
        )
        return original_value != surviving_value

    def summarizes_loss(self, finding, true_losses):
        """`snapshot-incomplete` repeats the findings of the inodes in its snapshot."""
        inodes = self.actual_inodes.get(posixpath.basename(finding.get("path", "")), ())
        return finding["code"] == "snapshot-incomplete" and any(
            other["code"] != finding["code"] and int(other["inode"], 16) in inodes for other in true_losses
        )
