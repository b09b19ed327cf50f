"""The promises about losses: P7, as far as stored bytes show it, and P8.

Each check takes a Record and yields a description of each violation.
"""

import collections
import math
import stat

from harness.tree import LOST_AND_FOUND, is_within
from promises.stored_checks import list_surviving_inodes


def get_attributes(dentry):
    """A directory's size and mtime follow its entries."""
    ownership = {"mode": oct(dentry.mode), "uid": dentry.uid, "gid": dentry.gid}
    return (
        ownership if stat.S_ISDIR(dentry.mode) else {**ownership, "size": dentry.size, "mtime": dentry.mtime}
    )


def has_reported_restriction(record, actual, expected):
    """Returns whether an uncertain name has cleared exactly the group and other bits, with a finding."""
    damaged, codes = record.get_snapshot("damaged"), set()
    # Only a surviving dirfrag that lacks the dentry shows that the inode has left this name.
    if actual.location[0] in damaged.directories and actual.location not in damaged.get_locations(
        actual.inode
    ):
        codes.add("possibly-deleted")
    if actual.location[0] != expected.location[0]:
        codes.add("descendant-override" if stat.S_ISDIR(actual.mode) else "inode-reused")
    return get_attributes(actual) == {
        **get_attributes(expected),
        "mode": oct(expected.mode & ~0o077),
    } and any(
        finding["code"] in codes
        and int(finding["inode"], 16) == actual.inode
        and f"mode {stat.S_IMODE(expected.mode):04o} becomes" in finding.get("detail", "")
        for finding in read_findings(record)
    )


def keeps_attributes(record, actual, expected):
    is_equal = get_attributes(actual) == get_attributes(expected)
    return is_equal or has_reported_restriction(record, actual, expected)


def check_surviving_attributes(record):
    """P7: an inode keeps its newest stored attributes. After replaced jobs, it has those of the reference."""
    damaged, reference = record.get_snapshot("damaged"), record.get_snapshot("repaired")
    for round_index, snapshot in record.list_distinct_snapshots("repaired", "replaced"):
        for inode in sorted(list_surviving_inodes(damaged)):
            stored_dentries = damaged.dentries_by_inode.get(inode, [])
            expected = max(stored_dentries, key=lambda dentry: dentry.version, default=None)
            expected, actual = expected or reference.find_dentry(inode), snapshot.find_dentry(inode)
            if not (actual and expected and keeps_attributes(record, actual, expected)):
                yield f"round {round_index}: inode {inode:x} has {actual}, expected {expected}"


def check_cleanup(record):
    """P7: a repeated `cleanup` finishes an interrupted one, and deletes the jobs that were replaced."""
    for event in record.select_events("cleanup"):
        if event["remaining_objects"]:
            yield f"round {event['round']}: {event}"


def read_findings(record):
    return record.blobs[record.select_events("findings")[0]["blob"]]


def check_losses_reported(record):
    """P8: a changed or lost+found inode has a finding at its path whose severity is not `repaired`."""
    original, repaired = map(record.get_snapshot, ("original", "repaired"))
    severities = {(finding.get("path"), finding["severity"]) for finding in read_findings(record)}
    for expected in original.dentries:
        path, actual = repaired.paths.get(expected.inode), repaired.find_dentry(expected.inode)
        if not actual:
            continue
        if not keeps_attributes(record, actual, expected) and (path, "lost") not in severities:
            yield f"{path!r} has no finding of severity lost: {actual} was {expected}"
        is_relocated = is_within(path, LOST_AND_FOUND) and actual.location[0] not in original.paths
        if is_relocated and (path, "lost-found") not in severities:
            yield f"{path!r} has no finding of severity lost-found"


def count_reported_entries(findings, directory, damaged):
    """Returns how many absent entries of `directory` its findings account for."""
    # A directory that lost journal entries deleted leaves the same evidence as one that lost its dirfrags.
    may_be_purged = directory not in damaged.directories
    details = {
        (finding["code"], finding["severity"]): finding.get("detail")
        for finding in findings
        if int(finding["inode"], 16) == directory
    }
    has_lost_count = may_be_purged and directory not in damaged.inodes_with_attributes
    if has_lost_count and ("attributes-lost", "lost") in details:
        return math.inf
    kinds = [("entries-missing", "lost"), *[("entries-uncertain", "review")] * may_be_purged]
    return sum(int(details[kind].split()[0]) for kind in kinds if kind in details)


def check_absent_inodes(record):
    """P8: an absent inode has left no record, and a finding of its directory counts it."""
    original, damaged, repaired = map(record.get_snapshot, ("original", "damaged", "repaired"))
    findings = read_findings(record)
    codes = {finding["code"] for finding in findings}
    if "entries-uncertain" in codes and "journal-damaged" not in codes:
        yield "entries-uncertain comes with no journal-damaged finding"
    recorded_inodes = list_surviving_inodes(damaged) | damaged.claims.keys()
    absent_counts = collections.Counter()
    for expected in original.dentries:
        if expected.inode in repaired.paths:
            continue
        if expected.inode in recorded_inodes:
            yield f"{expected} is absent, although a record of it has survived"
        if expected.location[0] in repaired.paths:
            absent_counts[expected.location[0]] += 1
    for directory, absent_count in absent_counts.items():
        if (count := count_reported_entries(findings, directory, damaged)) < absent_count:
            yield f"{repaired.paths[directory]!r} lacks {absent_count} entries; its findings count {count}"


def check_inferred_owners(record):
    """P8: --infer-owners gives a user only their own files, and directories with no other user's files."""
    if not record.select_events("snapshot", label="inferred"):
        return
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
