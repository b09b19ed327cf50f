"""The promises about stored bytes: P1, P2, P4, the audit log's contents, `plan` and `undo`.

Each function takes a Record and yields a description of each violation.
"""

import collections
import json
import math
import stat

from harness.evidence import STRAY_DIRECTORIES
from harness.objects import FIRST_USER_INODE
from harness.tree import LOST_AND_FOUND, is_within
from promises.snapshot import DATA_PREFIX, get_object_inode

STATE_POINTER_KEY = "cephfs_metadata/nsrebuild/state_pointer"


def list_changed_keys(actual, expected):
    """Ignores the empty objects that a late exclusive create may leave, as docs/publication.md states."""
    return sorted(
        key
        for key in actual.objects.keys() | expected.objects.keys()
        if actual.objects.get(key) != expected.objects.get(key)
        and not (key not in expected.objects and actual.objects[key].is_empty)
    )


def is_state_pointer_kept(record, time):
    """The pointer outlives a rollback while a finished job exists.

    Restoring the damage leaves that job but removes the pointer, so the next publication stores it again.
    """
    restore_times = [event["end"] for event in record.select_events("snapshot", label="restored")]
    restore_time = max((end for end in restore_times if end <= time), default=math.inf)
    return any(
        restore_time < event["end"] < time and event["arguments"][0] in ("publish", "recover")
        for event in record.select_events("command", exit_code=0)
    )


def compare_snapshots(record, label, expected_label):
    pointer = {STATE_POINTER_KEY: record.get_snapshot("repaired").objects.get(STATE_POINTER_KEY)}
    rounds = {
        (event["blob"], is_state_pointer_kept(record, event["end"])): event["round"]
        for event in reversed(record.select_events("snapshot", label=label))
    }
    for (blob, has_pointer), round_index in rounds.items():
        expected = record.get_snapshot(expected_label)
        expected = expected.apply_changes(pointer) if has_pointer else expected
        if keys := list_changed_keys(record.snapshots[blob], expected):
            yield f"round {round_index}: {len(keys)} objects are wrong when {label}: {keys[:5]}"


def list_surviving_inodes(damaged):
    """The inodes with a backtrace, data, entries or a dentry."""
    inodes = {get_object_inode(key) for key, stored in damaged.objects.items() if not stored.is_empty}
    return {
        inode for inode in inodes if inode and inode >= FIRST_USER_INODE
    } | damaged.dentries_by_inode.keys()


def is_on_cycle(damaged, inode):
    ancestors, frontier = set(), {inode}
    while frontier:
        frontier = {
            parent for child in frontier for parent, _ in damaged.get_newest_locations(child)
        } - ancestors
        ancestors |= frontier
    return inode in ancestors


def may_be_lost(damaged, repaired, inode):
    """Whether the inode has no claim, is on a cycle, or lost its name to an inode that is at least as new."""
    locations = damaged.get_newest_locations(inode)
    for parent, name in locations:
        occupant = repaired.directories.get(parent, {}).get(name)
        version = occupant and damaged.claims.get(occupant.inode, {}).get((parent, name))
        if version and version >= damaged.claims[inode][parent, name]:
            return True
    return not locations or is_on_cycle(damaged, inode)


def check_reachability(record):
    """P1: every surviving inode is at its newest location, or in lost+found under its number for a reason."""
    damaged = record.get_snapshot("damaged")
    for round_index, repaired in record.list_distinct_snapshots("repaired"):
        for inode in sorted(list_surviving_inodes(damaged)):
            path = repaired.paths.get(inode)
            if path is None:
                yield f"round {round_index}: inode {inode:x} is unreachable"
            elif repaired.tree[path].location not in damaged.get_newest_locations(inode):
                is_named = is_within(path, LOST_AND_FOUND) and path.rpartition("/")[2].startswith(
                    f"{inode:x}"
                )
                if not (is_named and may_be_lost(damaged, repaired, inode)):
                    yield f"round {round_index}: inode {inode:x} is at {path!r}: {damaged.claims.get(inode)}"


def check_data_kept(record):
    """P1: no data object is dropped or changed."""
    damaged = record.get_snapshot("damaged")
    for round_index, repaired in record.list_distinct_snapshots("repaired", "replaced"):
        for key, expected in damaged.objects.items():
            actual = repaired.objects.get(key)
            if key.startswith(DATA_PREFIX) and not (actual and actual.data == expected.data):
                yield f"round {round_index}: data object {key} is missing or changed"


def check_tree_shape(record):
    """P2: no inode has two primary dentries, and every dentry is below the root, so none is on a cycle.

    Only a file that a mount created and unlinked may be a stray.
    """
    original = record.get_snapshot("original")
    for round_index, repaired in record.list_distinct_snapshots("repaired", "replaced"):
        for inode, dentries in repaired.dentries_by_inode.items():
            if len(dentries) > 1:
                yield f"round {round_index}: inode {inode:x} has {len(dentries)} primary dentries"
            is_unlinked = inode not in original.paths and dentries[0].location[0] in STRAY_DIRECTORIES
            if inode not in repaired.paths and not (
                is_unlinked and record.select_events("replacement", round=round_index)
            ):
                yield f"round {round_index}: inode {inode:x} is on or below a cycle or an unlinked directory"


def check_same_result(record):
    """P4: every object's bytes and mtime, and the digest of `verify`, equal those of the reference round."""
    yield from compare_snapshots(record, "restored", "damaged")
    yield from compare_snapshots(record, "repaired", "repaired")
    events = record.select_events("verify")
    digests = [json.loads(record.blobs[event["blob"]] or "{}").get("digest") for event in events]
    for event, digest in zip(events, digests):
        if event["exit_code"] != 0 or digest != digests[0]:
            yield f"round {event['round']}: verify exits with {event['exit_code']} and the digest {digest}"


def get_reference_audit_log(record):
    return record.blobs[record.select_events("audit")[0]["blob"]]


def subtract_unrecognized_objects(total, count):
    scan = total["scan"]
    object_counts = collections.Counter(scan["object_counts"])
    object_counts["unrecognized"] -= count
    listed_count = scan["listed_object_count"] - count
    return {**total, "scan": {**scan, "object_counts": object_counts, "listed_object_count": listed_count}}


def has_scanned_pointer(record, first_status):
    """A job has scanned before its first `status`, and unless it is a successor, before any `publish`."""
    time, round_index = first_status["end"], first_status["round"]
    if time < record.get_first_command_time(round_index, "--restart"):
        time = min(time, record.get_first_command_time(round_index, "publish"))
    return is_state_pointer_kept(record, time)


def check_counts(record):
    """P3: the counts of every job equal those of the stored objects, and no audit record is repeated."""
    damaged, repaired = record.get_snapshot("damaged"), record.get_snapshot("repaired")
    expected_counts = {
        "objects": len(damaged.objects),
        "backtraces": sum(
            key.startswith(DATA_PREFIX) and "parent" in stored.xattrs
            for key, stored in damaged.objects.items()
        ),
        "files": sum(not stat.S_ISDIR(dentry.mode) for dentry in repaired.dentries),
    }
    # The successors of a job whose writes stay scan other objects.
    replaced_jobs = {event["round"]: event["job"] for event in record.select_events("replacement")}
    statuses = record.select_events("status")
    first_statuses = {event["job"]: event for event in reversed(statuses)}
    pointer_counts = {job: int(has_scanned_pointer(record, event)) for job, event in first_statuses.items()}
    rounds = {
        (event["blob"], pointer_counts[event["job"]]): event["round"]
        for event in statuses
        if event["job"] <= replaced_jobs.get(event["round"], math.inf)
    }
    totals = [
        (index, subtract_unrecognized_objects(record.blobs[blob], pointer_count))
        for (blob, pointer_count), index in rounds.items()
        if all(record.blobs[blob].values())
    ]
    for round_index, total in totals:
        counts = {
            "objects": total["scan"]["listed_object_count"],
            "backtraces": total["scan"]["object_counts"]["data_with_backtrace"],
            "files": total["plan"]["file_count"],
        }
        if counts != expected_counts or total != totals[0][1]:
            yield f"round {round_index}: status has {counts}, expected {expected_counts}; {total['scan']}"
    for line, count in collections.Counter(get_reference_audit_log(record).splitlines()).items():
        if count > 1:
            yield f"the audit log has {count} copies of {line:.300}"


def check_audit_coverage(record):
    """P6: every inode whose dentries or backtrace changed has a record, and each record's path is true."""
    damaged, repaired = record.get_snapshot("damaged"), record.get_snapshot("repaired")
    audit_records = [json.loads(line) for line in get_reference_audit_log(record).splitlines()]
    changed_inodes = {
        inode
        for inode in damaged.dentries_by_inode.keys() | repaired.dentries_by_inode.keys()
        if damaged.get_locations(inode) != repaired.get_locations(inode)
    }
    changed_inodes |= {
        get_object_inode(key) for key in list_changed_keys(repaired, damaged) if key.startswith(DATA_PREFIX)
    }
    for inode in sorted(changed_inodes - {int(entry["inode"], 16) for entry in audit_records}):
        yield f"inode {inode:x} changed without an audit record"
    for entry in audit_records:
        path = repaired.paths.get(int(entry["inode"], 16))
        if path and entry.get("path") != path:
            yield f"inode {entry['inode']} is at {path!r}, and the audit log says {entry.get('path')!r}"


def check_no_exposure(record):
    """An inode whose attributes are lost, and every directory of lost+found itself, is root's alone."""
    damaged, repaired = record.get_snapshot("damaged"), record.get_snapshot("repaired")
    for path, dentry in repaired.tree.items():
        if dentry.inode not in damaged.inodes_with_attributes and (dentry.uid != 0 or dentry.mode & 0o077):
            yield f"{path!r} has lost its attributes, and has uid {dentry.uid} and mode {dentry.mode:o}"


def check_plan_reads_only(record):
    """`plan` changes no object of the filesystem, and with --restart it rolls a partial publication back."""
    return compare_snapshots(record, "planned", "damaged")


def check_undo(record):
    """`undo` restores every byte."""
    return compare_snapshots(record, "undone", "damaged")


def check_late_processes(record):
    """A command that wakes after undo, or after an MDS has run, writes nothing."""
    before_events = record.select_events("snapshot", label="before waking")
    for before, after in zip(before_events, record.select_events("snapshot", label="after waking")):
        if before["versions"] != after["versions"]:
            keys = list_changed_keys(record.snapshots[after["blob"]], record.snapshots[before["blob"]])
            yield f"round {after['round']}: a command wrote after its pause; changed contents: {keys[:5]}"
