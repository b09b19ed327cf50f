"""Decides whether a difference contradicts a record that survived the damage. No finding excuses that."""

import re
import stat

from harness.differences import (
    DATA_KINDS,
    LOST_FOUND_NAME,
    MISSING_NAME,
    MISSING_SNAPSHOT,
    UNEXPECTED_NAME,
    UNEXPECTED_SNAPSHOT,
)
from harness.evidence import DELETED_DIRECTORY
from harness.feature_workload import LEFTOVER_DATA
from harness.tree import find_paths, is_within
from harness.views import HEAD, HEAD_SNAP_ID


def has_owner_only_permissions(entry):
    """The mode of a symlink has no effect."""
    return entry.file_type == stat.S_IFLNK or entry.mode & ~0o700 == 0


def is_mode_withheld(finding, entry, former_mode, snap_id):
    """Returns whether `entry` lacks exactly its group and other bits, and `finding` has `former_mode`."""
    codes = ("descendant-override",) if entry.is_directory else ("inode-reused", "location-uncertain")
    codes += ("possibly-deleted",)
    pattern = rf"mode {former_mode:04o} becomes \d+ in snapshots (\d+) to (\d+)"
    snap_ranges = re.findall(pattern, finding.get("detail", ""))
    if any(int(first) <= snap_id <= int(last) for first, last in snap_ranges):
        codes = ("snapshot-entry-inferred",)
    return (
        finding["code"] in codes
        and int(finding["inode"], 16) == entry.inode
        and entry.mode == former_mode & ~0o077
        and f"mode {former_mode:04o} becomes" in finding.get("detail", "")
    )


def has_leftover_data(evidence, inode):
    return any(
        data.endswith(LEFTOVER_DATA[-8:]) for data in evidence.data_objects[inode, HEAD_SNAP_ID].values()
    )


def has_grown_into_leftover(evidence, finding, entry):
    """Returns whether `entry` is root's alone, with a finding, and has the bytes of a discarded file."""
    return (
        "belongs to root" in finding.get("detail", "")
        and int(finding["inode"], 16) == entry.inode
        and (entry.uid, entry.gid, entry.mode) == (0, 0, 0o600)
        and has_leftover_data(evidence, entry.inode)
    )


def find_common_ownership(evidence, finding, entry):
    """Returns the uid, gid and mode that grant what both surviving copies in `finding` grant, or None."""
    if finding["code"] != "attributes-uncertain" or int(finding["inode"], 16) != entry.inode:
        return None
    values = re.findall(r"(\d+):(\d+) (\d+)", finding["detail"])[:2]
    copies = [(int(uid), int(gid), int(mode, 8)) for uid, gid, mode in values]
    if len(copies) < 2 or not evidence.list_ownerships(entry.inode).issuperset(copies):
        return None
    (stored_uid, stored_gid, stored_mode), (uid, gid, mode) = copies
    mode = stored_mode & mode | (stored_mode | mode) & stat.S_ISVTX
    if stored_uid != uid:
        uid, mode = 0, mode & ~stat.S_ISUID
    if stored_gid != gid:
        unequal_bits = (mode ^ mode >> 3) & 0o7
        gid, mode = 0, mode & ~(stat.S_ISGID | unequal_bits * 0o11)
    has_acl = any(name.startswith("system.posix_acl_") for name in entry.xattrs or ())
    if "another ACL" in finding["detail"] or (has_acl and stored_gid != copies[1][1]):
        mode &= ~0o077
    return uid, gid, mode


def is_restricted_in_snapshot(evidence, finding, entry):
    """Returns whether `finding` reports the ownership of `entry`, which grants no more than a copy does."""
    if finding["code"] != "attributes-uncertain" or int(finding["inode"], 16) != entry.inode:
        return False
    modes = re.findall(rf"restricted to {entry.uid}:{entry.gid} (\d+)", finding["detail"])
    # A move can withhold the group and other bits as well.
    is_reported = any(entry.mode in (int(mode, 8), int(mode, 8) & ~0o077) for mode in modes)
    return is_reported and any(
        entry.uid in (0, uid) and entry.gid in (0, gid) and not entry.mode & ~mode
        for uid, gid, mode in evidence.list_ownerships(entry.inode)
    )


def is_root_only(entry):
    return (entry.uid, entry.gid) == (0, 0) and has_owner_only_permissions(entry) and not entry.xattrs


def is_inferred_entry(evidence, view, location, inode):
    """Returns whether no dentry puts `inode` at `location` in the snapshot `view`."""
    is_entry = view.snap_id != HEAD_SNAP_ID and location[0] != 0
    return is_entry and not evidence.list_covering_dentries(location, inode, view.snap_id)


class SurvivingRecords:
    def __init__(self, loss_checker):
        self.checker = loss_checker
        self.original, self.surviving = loss_checker.original, loss_checker.surviving

    def contradicts_record(self, difference):
        checks = {
            MISSING_NAME: self.is_name_recorded,
            UNEXPECTED_NAME: self.is_absence_recorded,
            LOST_FOUND_NAME: lambda _: False,  # The inode's missing name is a difference of its own.
            MISSING_SNAPSHOT: self.is_realm_recorded,
            UNEXPECTED_SNAPSHOT: self.is_snapshot_absence_recorded,
        }
        return checks.get(difference.kind, self.is_value_recorded)(difference)

    def is_realm_recorded(self, difference):
        key = difference.entry.inode, HEAD_SNAP_ID
        return self.surviving.get_copy(*key) == self.original.get_copy(*key) is not None

    def is_snapshot_absence_recorded(self, difference):
        """A lost journal entry may have committed the newest snapshot, whose creation replay rolls back."""
        checker = self.checker
        known_ids = {view.snap_id for view in checker.expected_views.values()} | checker.removed_snap_ids
        is_newest = difference.view.snap_id > max(known_ids - {HEAD_SNAP_ID}, default=0)
        return self.is_realm_recorded(difference) and not (is_newest and checker.is_journal_damaged())

    def is_name_recorded(self, difference):
        evidence, snap_id = self.surviving, difference.view.snap_id
        inode, location = difference.entry.inode, difference.location
        has_objects = inode in evidence.existing_inodes
        if not has_objects and not evidence.copies[inode]:
            return False  # A hard link to nothing.
        if snap_id != HEAD_SNAP_ID:
            dentries = evidence.list_covering_dentries(location, inode, snap_id)
        elif self.is_treated_as_purged(inode):
            return False
        else:
            dentry = evidence.get_dentry(location, HEAD_SNAP_ID)
            is_current = dentry and (not dentry.copies or evidence.get_newest_locations(inode) == {location})
            dentries = [dentry] if is_current and dentry.inode == inode else []
        # A clean journaled dentry may be the outdated replica of a deleted inode.
        return any(dentry.is_dirty or has_objects for dentry in dentries)

    def is_treated_as_purged(self, inode):
        """Complete journals would have the unlink, so only a whiteout can then contradict a dentry."""
        paths = find_paths(self.checker.actual_views[HEAD].tree, inode)
        return (
            any(is_within(path, DELETED_DIRECTORY) for path in paths)
            and self.surviving.may_be_purged(inode)
            and (self.checker.is_journal_damaged() or inode in self.surviving.whiteout_inodes)
        )

    def is_absence_recorded(self, difference):
        """Either the dentry that has replaced the name survives, or nothing about the name is lost."""
        inode, location, snap_id = difference.entry.inode, difference.location, difference.view.snap_id
        dentry = self.surviving.get_dentry(location, snap_id)
        if dentry and dentry.inode != inode and dentry == self.original.get_dentry(location, snap_id):
            # A purged file leaves its name to the previous inode, which may have been renamed.
            return not (snap_id == HEAD_SNAP_ID and self.is_treated_as_purged(dentry.inode))
        return not (
            self.original.dentries[location] != self.surviving.dentries[location]
            or self.checker.has_lost_fnode(location[0])
            or self.checker.has_lost_record(inode)
        )

    def is_owner_uncertain(self, difference):
        """A replica's copy of a directory lacks the old_inodes that date a change of the owner or mode."""
        entry, view = difference.entry, difference.view
        if is_inferred_entry(self.surviving, view, difference.location, entry.inode):
            return True
        if view.snap_id != HEAD_SNAP_ID and self.has_only_outdated_journal_dentries(difference):
            return True
        copy = self.surviving.get_copy(entry.inode, view.snap_id)
        return (
            entry.is_directory
            and view.snap_id < copy.last == HEAD_SNAP_ID
            and self.checker.is_journal_damaged()
            and len(self.surviving.list_ownerships(entry.inode)) > 1
        )

    def has_only_outdated_journal_dentries(self, difference):
        """The inode has left the name since these head dentries, and the event that dates that is lost."""
        inode, location = difference.entry.inode, difference.location
        dentries = self.surviving.list_covering_dentries(location, inode, difference.view.snap_id)
        return (
            bool(dentries)
            and location not in self.surviving.get_newest_locations(inode)
            and self.original.dentries[location] != self.surviving.dentries[location]
            and all(
                dentry.copies and dentry.last == HEAD_SNAP_ID and dentry.source.startswith("journal")
                for dentry in dentries
            )
        )

    def is_value_recorded(self, difference):
        """Returns whether the newest surviving copy of the inode has the expected value."""
        entry, field, view = difference.entry, difference.kind, difference.view
        copy = self.surviving.get_copy(entry.inode, view.snap_id)
        # A later copy may have a snapshot's values by chance.
        if copy is None or (view.snap_id != HEAD_SNAP_ID and self.checker.is_newest_copy_lost(difference)):
            return False
        if is_root_only(entry) and self.is_owner_uncertain(difference):
            return False
        # The objects can be ahead of an open file's record, and then the reference's snapshots are stale too.
        if field in DATA_KINDS | {"mtime", "ctime"}:
            is_open_in_snapshot = copy.writer_count and view.snap_id != HEAD_SNAP_ID
            if is_open_in_snapshot or self.checker.list_lost_objects(difference):
                return False
        head_tree = self.checker.actual_views[HEAD].tree
        if field == "nlink" and entry.nlink == len(find_paths(head_tree, entry.inode)):
            return False
        values = self.surviving.list_recorded_values(copy)
        fields = ("size", "layout") if field in DATA_KINDS else (field,)
        if not values.keys() >= set(fields):
            return not self.checker.is_newest_copy_lost(difference)
        return all(values[name] == getattr(difference.expected, name) for name in fields)
