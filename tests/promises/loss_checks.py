"""The promises about losses: P7, as far as stored bytes show it, and P8.

Each check takes a Record and yields a description of each violation.
"""

import stat

from harness.tree import LOST_AND_FOUND, is_within
from promises.stored_checks import list_surviving_inodes


def get_attributes(dentry):
    """A directory's size and mtime follow its entries."""
    ownership = {"mode": oct(dentry.mode), "uid": dentry.uid, "gid": dentry.gid}
    return (
        ownership if stat.S_ISDIR(dentry.mode) else {**ownership, "size": dentry.size, "mtime": dentry.mtime}
    )


def check_surviving_attributes(record):
    """P7: an inode keeps its newest stored attributes. After replaced jobs, it has those of the reference."""
    damaged, reference = record.get_snapshot("damaged"), record.get_snapshot("repaired")
    for round_index, snapshot in record.list_distinct_snapshots("repaired", "replaced"):
        for inode in sorted(list_surviving_inodes(damaged)):
            stored_dentries = damaged.dentries_by_inode.get(inode, [])
            expected = max(stored_dentries, key=lambda dentry: dentry.version, default=None)
            expected, actual = expected or reference.find_dentry(inode), snapshot.find_dentry(inode)
            if not (actual and expected and get_attributes(actual) == get_attributes(expected)):
                yield f"round {round_index}: inode {inode:x} has {actual}, expected {expected}"


def check_cleanup(record):
    """P7: a repeated `cleanup` finishes an interrupted one, and deletes the jobs that were replaced."""
    for event in record.select_events("cleanup"):
        if event["remaining_objects"]:
            yield f"round {event['round']}: {event}"


def check_losses_reported(record):
    """P8: a changed, absent or lost+found inode has a finding at its path whose severity is not `repaired`.

    The finding of an absent inode is at its nearest ancestor that is present. If a journal is damaged and
    no dirfrag of that directory survives, it may be `entries-uncertain` with severity `review`: a directory
    that the lost entries deleted leaves the same evidence.
    """
    original, damaged, repaired = map(record.get_snapshot, ("original", "damaged", "repaired"))
    findings = record.blobs[record.select_events("findings")[0]["blob"]]
    severities = {(finding.get("path"), finding["severity"]) for finding in findings}
    uncertain_findings = [finding for finding in findings if finding["code"] == "entries-uncertain"]
    uncertain_paths = {finding.get("path") for finding in uncertain_findings}
    for finding in uncertain_findings:
        if finding["severity"] != "review":
            yield f"{finding} must have severity review"
    if uncertain_findings and not any(finding["code"] == "journal-damaged" for finding in findings):
        yield f"{uncertain_findings[0]} comes with no journal-damaged finding"
    for expected in original.dentries:
        inode = next(inode for inode in original.list_ancestors(expected.inode) if inode in repaired.paths)
        path, actual = repaired.paths[inode], repaired.find_dentry(expected.inode)
        is_changed = actual and get_attributes(actual) != get_attributes(expected)
        may_be_purged = path in uncertain_paths and inode not in damaged.directories
        is_lost = is_changed or (not actual and not may_be_purged)
        if is_lost and (path, "lost") not in severities:
            yield f"{path!r} has no finding of severity lost: {actual} was {expected}"
        is_relocated = actual and is_within(path, LOST_AND_FOUND) and actual.location[0] not in original.paths
        if is_relocated and (path, "lost-found") not in severities:
            yield f"{path!r} has no finding of severity lost-found"


def check_inferred_owners(record):
    """P8: --infer-owners gives a user only their own files, and directories with no other user's files."""
    original, damaged, inferred = map(record.get_snapshot, ("original", "damaged", "inferred"))
    for path, dentry in inferred.tree.items():
        if dentry.inode not in damaged.inodes_with_attributes and dentry.mode & 0o077:
            yield f"{path!r} has lost its attributes, and has mode {dentry.mode:o}"
        if dentry.uid == 0 or stat.S_ISDIR(dentry.mode):
            continue
        owner = original.find_dentry(dentry.inode).uid
        for inode in set(inferred.list_ancestors(dentry.inode)[:-1]) - damaged.inodes_with_attributes:
            if (uid := inferred.find_dentry(inode).uid) not in (0, owner):
                yield f"{inferred.paths[inode]!r} belongs to {uid}, and {path!r} belonged to {owner}"
