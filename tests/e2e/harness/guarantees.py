"""What every recovered tree must satisfy, whatever its findings are and whatever the reference has.

That no snapshot loses an entry whose dentry survived is a case of harness.surviving_records.
"""

import stat

from harness.differences import UNEXPECTED_NAME, compare_view
from harness.surviving_records import (
    find_common_ownership,
    has_grown_into_leftover,
    has_owner_only_permissions,
    is_inferred_entry,
    is_mode_withheld,
    is_restricted_in_snapshot,
    is_root_only,
)
from harness.tree import LOST_AND_FOUND, is_within
from harness.views import HEAD, HEAD_SNAP_ID, get_location


def list_plan_corrections(findings):
    return [f"plan corrected: {finding}" for finding in findings if finding["code"] == "plan-corrected"]


def has_reported_restriction(evidence, findings, entry, snap_id):
    if snap_id != HEAD_SNAP_ID and any(
        is_restricted_in_snapshot(evidence, finding, entry) for finding in findings
    ):
        return True
    common_ownerships = {find_common_ownership(evidence, finding, entry) for finding in findings} - {None}
    return (entry.uid, entry.gid, entry.mode) in common_ownerships or any(
        (uid, gid) == (entry.uid, entry.gid) and is_mode_withheld(finding, entry, mode, snap_id)
        for uid, gid, mode in evidence.list_ownerships(entry.inode) | common_ownerships
        for finding in findings
    )


def list_guessed_access(evidence, views, findings, inodes_with_inferred_owner=()):
    """An entry has the owner and mode of a surviving copy, or is root's alone. An inferred one is root's.

    With a finding that says so, it lacks the group and other bits of that mode, or has only the access
    that two copies both grant.
    """
    problems = []
    for view in views.values():
        for path, entry in view.tree.items():
            ownership = entry.uid, entry.gid, entry.mode
            if is_root_only(entry):
                continue
            location = get_location(view, path)
            is_dated = evidence.is_renamed_before(location, entry.inode, view.snap_id)
            if is_inferred_entry(evidence, view, location, entry.inode) and not is_dated:
                reason = "no surviving dentry"
            elif ownership in evidence.list_ownerships(entry.inode):
                continue
            elif has_reported_restriction(evidence, findings, entry, view.snap_id):
                continue
            elif any(has_grown_into_leftover(evidence, finding, entry) for finding in findings):
                continue
            elif view.snap_id == HEAD_SNAP_ID and entry.inode in inodes_with_inferred_owner:
                if has_owner_only_permissions(entry):
                    continue
                reason = "an inferred owner"
            else:
                reason = "no such record"
            problems.append(
                f"guessed access: {path!r} ({entry.inode:x}) is {entry.uid}:{entry.gid} {entry.mode:o},"
                f" with {reason}"
            )
    return problems


def list_returned_deleted_files(evidence, head, expected_head):
    """A deleted file without data is at no path if it looks purged, and has no name of a file with data."""
    live_inodes = {entry.inode for entry in expected_head.tree.values()}
    live_entries = {get_location(expected_head, path): entry for path, entry in expected_head.tree.items()}
    problems = []
    for difference in compare_view(head, expected_head):
        entry, rival = difference.entry, live_entries.get(difference.location)
        is_returned = difference.kind == UNEXPECTED_NAME and not is_within(difference.path, LOST_AND_FOUND)
        if not is_returned or entry.inode in live_inodes or entry.file_type != stat.S_IFREG:
            continue
        if entry.size == 0 or evidence.has_data(entry.inode):
            continue
        if evidence.looks_purged(entry.inode):
            problems.append(f"a purged file reads as zeros: {difference}")
        elif rival and evidence.has_data(rival.inode):
            if difference.location in evidence.get_newest_locations(rival.inode):
                problems.append(f"a file without data has the name of {rival.inode:x}: {difference}")
    return problems


def list_broken_guarantees(checker, findings):
    inferred_inodes = {
        int(finding["inode"], 16)
        for finding in findings
        if finding["code"] == "owner-inferred" and checker.infers_owners
    }
    return [
        *list_plan_corrections(findings),
        *list_guessed_access(checker.surviving, checker.actual_views, findings, inferred_inodes),
        *list_returned_deleted_files(
            checker.surviving, checker.actual_views[HEAD], checker.expected_views[HEAD]
        ),
    ]
