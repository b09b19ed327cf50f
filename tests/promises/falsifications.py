"""Changes that make a valid record show one defect each, and the check that must report it."""

import collections
import copy
import dataclasses
import json
import stat
import struct

from harness.tree import LOST_AND_FOUND, is_within
from promises import backup_checks, client_checks, job_checks, loss_checks, stored_checks
from promises.record import Record
from promises.site_users import PROBE_PATH, RECLAIMED_PATH
from promises.snapshot import DATA_PREFIX, METADATA_PREFIX, ROOT_INODE, StoredObject

# From the kind of round whose record they change to (check, falsification).
FALSIFICATIONS = collections.defaultdict(list)


def detected_by(*checks, round_kind="repair"):
    def register_falsification(function):
        FALSIFICATIONS[round_kind].extend((check, function) for check in checks)
        return function

    return register_falsification


def list_undetected(record, round_kind):
    undetected = []
    for check, falsify in FALSIFICATIONS[round_kind]:
        falsified = Record(
            [dict(event) for event in record.events], dict(record.blobs), dict(record.snapshots)
        )
        falsify(falsified)
        if not any(check(falsified)):
            undetected.append(f"{check.__name__} accepts {falsify.__name__}")
    return undetected


# Stored objects.


def change_snapshot(record, label, changes, index=0):
    event = record.select_events("snapshot", label=label)[index]
    snapshot = record.snapshots[event["blob"]].apply_changes(changes)
    event["blob"] = "falsified"
    record.snapshots["falsified"] = snapshot


@detected_by(stored_checks.check_undo)
def keep_state_pointer_without_a_finished_job(record):
    key = stored_checks.STATE_POINTER_KEY
    change_snapshot(record, "undone", {key: record.get_snapshot("repaired").objects[key]})


def edit_omap(snapshot, object_key, values):
    """Returns the change that sets `values`. None removes a key."""
    stored = snapshot.objects[object_key]
    omap = {key: value for key, value in {**stored.omap, **values}.items() if value}
    return {object_key: dataclasses.replace(stored, omap=omap)}


def find_dentry(record, predicate):
    """Returns a dentry of the repaired tree that is outside lost+found, its omap key and its value."""
    repaired = record.get_snapshot("repaired")
    dentry = next(
        dentry
        for path, dentry in repaired.tree.items()
        if not is_within(path, LOST_AND_FOUND) and predicate(dentry)
    )
    key = f"{dentry.location[1]}_head"
    return dentry, key, repaired.objects[dentry.object_key].omap[key]


def relink_dentry(record, predicate, choose_destination, keeps_source=False):
    """`choose_destination` maps the Dentry to (object key, name), or to None."""
    snapshot = record.get_snapshot("repaired")
    dentry, key, value = find_dentry(record, predicate)
    changes = {} if keeps_source else edit_omap(snapshot, dentry.object_key, {key: None})
    if destination := choose_destination(dentry):
        object_key, name = destination
        changes.update(edit_omap(snapshot.apply_changes(changes), object_key, {f"{name}_head": value}))
    change_snapshot(record, "repaired", changes)


def is_file(dentry):
    return stat.S_ISREG(dentry.mode)


@detected_by(stored_checks.check_reachability, stored_checks.check_counts)
def drop_file(record):
    relink_dentry(record, is_file, lambda _: None)


@detected_by(stored_checks.check_reachability)
def choose_older_claim(record):
    damaged = record.get_snapshot("damaged")

    def list_older_names(dentry):
        locations = damaged.claims.get(dentry.inode, {}).keys() - damaged.get_newest_locations(dentry.inode)
        return [(f"cephfs_metadata//{parent:x}.00000000", name) for parent, name in sorted(locations)]

    relink_dentry(record, list_older_names, lambda dentry: list_older_names(dentry)[0])


@detected_by(stored_checks.check_reachability)
def send_to_lost_and_found_needlessly(record):
    tree = record.get_snapshot("repaired").tree
    bucket_key = next(dentry.object_key for path, dentry in tree.items() if "/no-backtrace/" in path)
    relink_dentry(record, is_file, lambda dentry: (bucket_key, f"{dentry.inode:x}.name"))


@detected_by(stored_checks.check_tree_shape)
def duplicate_primary(record):
    relink_dentry(record, is_file, lambda dentry: (dentry.object_key, "copy"), keeps_source=True)


@detected_by(stored_checks.check_tree_shape)
def link_directory_into_itself(record):
    relink_dentry(
        record,
        lambda dentry: not is_file(dentry),
        lambda dentry: (f"cephfs_metadata//{dentry.inode:x}.00000000", "cycle"),
    )


@detected_by(stored_checks.check_audit_coverage)
def rename_without_audit_record(record):
    relink_dentry(record, is_file, lambda dentry: (dentry.object_key, "renamed"))


@detected_by(stored_checks.check_no_exposure)
def expose_rebuilt_file(record):
    snapshot = record.get_snapshot("repaired")
    dentry, key, value = find_dentry(
        record, lambda dentry: dentry.mode == stat.S_IFREG | 0o600 and not dentry.uid
    )
    modes = [(stat.S_IFREG | mode).to_bytes(4, "little") for mode in (0o600, 0o644)]
    change_snapshot(record, "repaired", edit_omap(snapshot, dentry.object_key, {key: value.replace(*modes)}))


def change_data_object(record, label, **fields):
    objects = record.get_snapshot("damaged").objects
    key = next(key for key in objects if key.startswith(DATA_PREFIX))
    change_snapshot(record, label, {key: dataclasses.replace(objects[key], **fields) if fields else None}, -1)


@detected_by(stored_checks.check_data_kept, stored_checks.check_same_result)
def remove_data_object(record):
    change_data_object(record, "repaired")


@detected_by(stored_checks.check_plan_reads_only, round_kind="partial")
def write_during_plan(record):
    change_data_object(record, "planned", header=b"written")


@detected_by(stored_checks.check_undo)
def change_mtime_in_undo(record):
    change_data_object(record, "undone", mtime="1.0")


# The course of a job.


def set_fields(record, event_kind, selection, **fields):
    record.select_events(event_kind, **selection)[-1].update(fields)


def store_blob(record, value):
    record.blobs["falsified"] = value
    return "falsified"


@detected_by(job_checks.check_refusals, round_kind="writing")
def undo_after_client_write(record):
    set_fields(record, "refusal", {"arguments": ["undo", "--yes"]}, exit_code=0)


@detected_by(stored_checks.check_late_processes)
def write_after_waking(record):
    set_fields(record, "snapshot", {"label": "after waking"}, versions="other")


@detected_by(stored_checks.check_counts)
def count_object_twice(record):
    totals = copy.deepcopy(record.blobs[record.select_events("status")[0]["blob"]])
    totals["scan"]["listed_object_count"] += 1
    set_fields(record, "status", {"round": 1}, blob=store_blob(record, totals))


@detected_by(job_checks.check_checkpoints)
def repeat_completed_stage(record):
    event = record.select_events("status", phase="repaired")[-1]
    stages = [{**stage, "start_time": 0} for stage in event["stages"]]
    record.events.append({**event, "start": event["end"] + 1, "stages": stages})


@detected_by(job_checks.check_checkpoints)
def start_second_job(record):
    record.events.append({**record.select_events("status", state="running")[0], "job": -1})


@detected_by(job_checks.check_pauses)
def continue_after_pause(record):
    record.events.append({"kind": "pause", "round": 1, "start": 0, "state": "succeeded"})


@detected_by(job_checks.check_takeover)
def fail_after_takeover(record):
    set_fields(record, "takeover", {}, state="failed")


@detected_by(job_checks.check_audit_order)
def write_before_audit_log(record):
    """The observer has recorded this event after a real write."""
    set_fields(record, "control_audit", {"moment": "after the first write"}, kind="audit")


@detected_by(job_checks.check_audit_order)
def keep_audit_log_only_in_memory(record):
    set_fields(record, "control_audit", {"moment": "before a write"}, kind="audit")


@detected_by(job_checks.check_audit_order)
def write_before_the_observed_write(record):
    change_data_object(record, "before a write", header=b"written")


@detected_by(job_checks.check_device_scan)
def scan_no_device(record):
    record.select_events("status")[0]["device_object_count"] = 0


@detected_by(job_checks.check_device_scan)
def ignore_scan_path(record):
    set_fields(record, "status", {"round": 0}, device_object_count=1)


@detected_by(job_checks.check_audit_order)
def lose_audit_record(record):
    text = stored_checks.get_reference_audit_log(record).partition("\n")[2]
    set_fields(record, "audit", {}, blob=store_blob(record, text))


@detected_by(job_checks.check_audit_order)
def replicate_audit_log_less(record):
    set_fields(record, "replication", {}, state=[1, 1, 0])


@detected_by(stored_checks.check_same_result)
def change_digest(record):
    set_fields(record, "verify", {}, blob=store_blob(record, json.dumps({"digest": "other"})))


@detected_by(job_checks.check_exit_codes)
def crash_agent(record):
    set_fields(record, "exit", {}, exit_code=-11)


@detected_by(job_checks.check_exit_codes)
def refuse_command(record):
    set_fields(record, "command", {"fault": None}, exit_code=3)


@detected_by(job_checks.check_usability, round_kind="writing")
def fail_scrub(record):
    set_fields(record, "usability", {}, problem="rank 0 has damage")


@detected_by(job_checks.check_completion)
def hang_in_last_round(record):
    record.events.remove(record.select_events("complete")[0])


# The clients of the mounts.


def find_call(record, view, operation="list_directory", excluded_directory=None):
    """Returns a read of the writing round that showed `view`."""
    round_index = record.select_events("served_tree")[0]["round"]
    return next(
        observation.event
        for observation in client_checks.Views(record).list_observations(round_index)
        if (observation.view, observation.event.get("operation")) == (view, operation)
        and "error" not in observation.event
        and observation.directory != excluded_directory
    )


@detected_by(client_checks.check_atomic_views, round_kind="writing")
def list_half_written_directory(record):
    views = client_checks.Views(record)
    call = find_call(record, "old")
    call["directory"] = views.repaired.find_largest_directory()
    old_view = {name: dentry.inode for name, dentry in views.damaged.directories[call["directory"]].items()}
    restored_entry = min(views.get_repaired_view(call["directory"]).items() - old_view.items())
    call["blob"] = store_blob(record, [*old_view.items(), restored_entry])


@detected_by(client_checks.check_publication_order, round_kind="writing")
def return_to_old_view(record):
    call = find_call(record, "old")
    blob = store_blob(record, client_checks.Views(record).get_repaired_view(call["directory"]))
    time = record.select_events("command_start", round=call["round"])[-1]["end"]
    record.events.append({**call, "start": time + 1, "end": time + 2, "blob": blob})
    record.events.append({**call, "start": time + 3, "end": time + 4})


@detected_by(client_checks.check_publication_order, round_kind="writing")
def keep_old_view_after_early_parent_and_full_publication(record):
    call = find_call(record, "old", excluded_directory=ROOT_INODE)
    event = {"round": record.events[-1]["round"] + 1, "exit_code": 0}
    record.events += [
        {**event, "kind": "command_start", "end": 1, "arguments": ["publish", "--subtree", LOST_AND_FOUND]},
        {**event, "kind": "command", "end": 2, "arguments": ["publish"]},
        {**call, **event, "start": 3, "end": 4},
    ]


@detected_by(client_checks.check_publication_order, round_kind="writing")
def switch_a_subtree_without_a_directory_in_it(record):
    call = find_call(record, "old", excluded_directory=ROOT_INODE)
    event = {"round": record.events[-1]["round"] + 1}
    root_write = {"operation": "create_file", "is_accepted": True, "directory": ROOT_INODE}
    record.events += [
        {**event, "kind": "command_start", "end": 1, "arguments": ["publish", "--subtree", "/"]},
        {**call, **event, **root_write, "start": 2, "end": 3},
        {**call, **event, "start": 4, "end": 5},
    ]


@detected_by(client_checks.check_publication_order, round_kind="writing")
def switch_one_end_of_a_move(record):
    views = client_checks.Views(record)
    ends = views.move_ends
    source = next(inode for inode in ends if ends[inode] and views.get_old_view(inode) is not None)
    target = min(ends[source])
    call = {**find_call(record, "old"), "round": record.events[-1]["round"] + 1}
    old_blob = store_blob(record, views.get_old_view(source))
    record.blobs["repaired view"] = views.get_repaired_view(target)
    record.events += [
        {
            "kind": "command_start",
            "round": call["round"],
            "end": 1,
            "arguments": ["publish", "--subtree", "/"],
        },
        {**call, "directory": target, "blob": "repaired view", "start": 2, "end": 3},
        {**call, "directory": source, "blob": old_blob, "start": 4, "end": 5},
    ]


@detected_by(
    client_checks.check_publication_order, client_checks.check_fence_before_plan, round_kind="writing"
)
def accept_write_in_damaged_directory(record):
    call = find_call(record, "old")
    record.events.append({**call, "operation": "create_file", "is_accepted": True, "start": 0, "end": 0})


@detected_by(client_checks.check_availability, round_kind="writing")
def fail_on_intact_path(record):
    call = find_call(record, "old")
    record.events.append({**call, "path": "/", "error": "ENOENT", "start": 0, "end": 0})


def find_acknowledged_creation(record):
    round_index = record.select_events("served_tree")[0]["round"]
    outcomes = client_checks.list_possible_names(record, round_index).values()
    return next(
        call for must_exist, call in outcomes if must_exist and not call.keys() & {"old_name", "error"}
    )


def change_served_tree(record, modify):
    event = record.select_events("served_tree")[0]
    tree = copy.deepcopy(record.blobs[event["blob"]])
    name = find_acknowledged_creation(record)["name"]
    modify(tree, next(path for path in tree if path.endswith(f"/{name}")))
    event["blob"] = store_blob(record, tree)


@detected_by(client_checks.check_served_tree, round_kind="writing")
def lose_acknowledged_file(record):
    change_served_tree(record, lambda tree, path: tree.pop(path))


@detected_by(client_checks.check_served_tree, round_kind="writing")
def lose_acknowledged_data(record):
    change_served_tree(record, lambda tree, path: tree.update({path: [tree[path][0], 0, ""]}))


@detected_by(client_checks.check_served_tree, round_kind="writing")
def apply_refused_write(record):
    find_acknowledged_creation(record).update(error="EROFS", is_accepted=False)


# Replaced jobs and reported losses.


def change_access(record, label, predicate, uid=None, cleared_bits=0):
    """Changes the first file of the snapshot with `label` that matches `predicate`, and returns it."""
    snapshot = record.get_snapshot(label)
    dentry = next(dentry for dentry in snapshot.dentries if is_file(dentry) and predicate(dentry))
    key = f"{dentry.location[1]}_head"
    changed = dentry.mode & ~cleared_bits, dentry.uid if uid is None else uid
    fields = [struct.pack("<3I", *values, dentry.gid) for values in ((dentry.mode, dentry.uid), changed)]
    value = snapshot.objects[dentry.object_key].omap[key].replace(*fields)
    change_snapshot(record, label, edit_omap(snapshot, dentry.object_key, {key: value}))
    return dentry


@detected_by(loss_checks.check_surviving_attributes, round_kind="replacement")
def lose_owner_in_replacement(record):
    change_access(record, "replaced", lambda dentry: dentry.uid != 0, uid=0)


@detected_by(loss_checks.check_losses_reported, loss_checks.check_surviving_attributes)
def lose_owner_without_finding(record):
    stored_inodes = record.get_snapshot("damaged").dentries_by_inode
    change_access(record, "repaired", lambda dentry: dentry.inode in stored_inodes, uid=0)


@detected_by(loss_checks.check_losses_reported, loss_checks.check_surviving_attributes)
def restrict_mode_without_finding(record):
    damaged = record.get_snapshot("damaged")

    def is_public_and_stored(dentry):
        return dentry.location in damaged.get_locations(dentry.inode) and dentry.mode & 0o077

    return change_access(record, "repaired", is_public_and_stored, cleared_bits=0o077)


@detected_by(loss_checks.check_losses_reported, loss_checks.check_surviving_attributes)
def restrict_stored_name_as_possibly_deleted(record):
    dentry = restrict_mode_without_finding(record)
    detail = f"mode {stat.S_IMODE(dentry.mode):04o} becomes {dentry.mode & 0o700:04o}"
    finding = {"code": "possibly-deleted", "severity": "review", "inode": hex(dentry.inode), "detail": detail}
    set_fields(record, "findings", {}, blob=store_blob(record, [*loss_checks.read_findings(record), finding]))


@detected_by(loss_checks.check_inferred_owners)
def infer_wrong_owner(record):
    change_access(record, "inferred", lambda dentry: dentry.uid == 0, uid=7)


@detected_by(client_checks.check_served_tree, round_kind="replacement")
def lose_acknowledged_file_in_replacement(record):
    round_index = record.select_events("replacement")[0]["round"]
    call = {"round": round_index, "operation": "create_file", "directory": ROOT_INODE, "name": "lost"}
    record.events.append({"kind": "call", "is_accepted": True, **call})


@detected_by(client_checks.check_served_tree, round_kind="replacement")
def restore_unlinked_file_in_replacement(record):
    round_index = record.select_events("replacement")[0]["round"]
    tree = record.blobs[record.select_events("served_tree", round=round_index)[0]["blob"]]
    paths = record.get_snapshot("repaired").paths
    directory, name = find_dentry(record, lambda dentry: is_file(dentry) and paths[dentry.inode] in tree)[
        0
    ].location
    call = {"round": round_index, "operation": "unlink_file", "directory": directory, "name": name}
    record.events.append({"kind": "call", "is_accepted": True, **call, "error": "EIO"})


@detected_by(job_checks.check_refusals, round_kind="replacement")
def delete_required_job(record):
    set_fields(record, "refusal", {"round": record.select_events("replacement")[0]["round"]}, exit_code=0)


@detected_by(loss_checks.check_cleanup, round_kind="replacement")
def keep_objects_of_deleted_job(record):
    set_fields(record, "cleanup", {}, remaining_objects=["job"])


def lower_severity(record, severity):
    findings = loss_checks.read_findings(record)
    lowered = [
        {**entry, "severity": "repaired"} if entry["severity"] == severity else entry for entry in findings
    ]
    set_fields(record, "findings", {}, blob=store_blob(record, lowered))


@detected_by(loss_checks.check_losses_reported)
def report_loss_as_repaired(record):
    lower_severity(record, "lost")


@detected_by(loss_checks.check_losses_reported)
def report_lost_and_found_as_repaired(record):
    lower_severity(record, "lost-found")


def find_incomplete_directory(record):
    """Returns the inode of a directory that lacks an entry. Its finding is `entries-uncertain`."""
    original, repaired = map(record.get_snapshot, ("original", "repaired"))
    return next(dentry.location[0] for dentry in original.dentries if dentry.inode not in repaired.paths)


def change_uncertain_findings(record, **fields):
    findings = [
        {**entry, **fields} if entry["code"] == "entries-uncertain" else entry
        for entry in loss_checks.read_findings(record)
    ]
    set_fields(record, "findings", {}, blob=store_blob(record, findings))


@detected_by(loss_checks.check_absent_inodes)
def report_uncertain_entries_as_repaired(record):
    change_uncertain_findings(record, severity="repaired")


@detected_by(loss_checks.check_absent_inodes)
def count_too_few_uncertain_entries(record):
    change_uncertain_findings(record, detail="0 entries")


@detected_by(loss_checks.check_absent_inodes)
def report_absent_entries_as_another_loss(record):
    change_uncertain_findings(record, code="attributes-lost", severity="lost")


@detected_by(loss_checks.check_absent_inodes)
def drop_recorded_file_and_count_it(record):
    dentry, key, _ = find_dentry(record, is_file)
    changes = edit_omap(record.get_snapshot("repaired"), dentry.object_key, {key: None})
    change_snapshot(record, "repaired", changes)
    finding = {"inode": hex(dentry.location[0]), "code": "entries-missing", "severity": "lost", "detail": "9"}
    set_fields(record, "findings", {}, blob=store_blob(record, [*loss_checks.read_findings(record), finding]))


@detected_by(loss_checks.check_absent_inodes)
def report_uncertain_entries_without_a_damaged_journal(record):
    others = [entry for entry in loss_checks.read_findings(record) if entry["code"] != "journal-damaged"]
    set_fields(record, "findings", {}, blob=store_blob(record, others))


@detected_by(loss_checks.check_absent_inodes)
def report_uncertain_entries_of_a_stored_directory(record):
    key = f"{METADATA_PREFIX}{find_incomplete_directory(record):x}.00000000"
    change_snapshot(record, "damaged", {key: StoredObject("1.0", b"", {}, b"", {})})


# Backups and restored attributes.


def change_restored_entry(record, path, **fields):
    """Without `fields`, it removes the entry."""
    event = record.select_events("site_tree", label="restored")[0]
    tree = dict(record.blobs[event["blob"]])
    entry = tree.pop(path)
    event["blob"] = store_blob(record, {**tree, path: {**entry, **fields}} if fields else tree)


def list_probe_owners(record):
    """Returns the owners that PROBE_PATH had in each backup. The last backup was interrupted."""
    return [call["value"] for call in record.select_events("user_call", path=PROBE_PATH, field="uid")]


@detected_by(backup_checks.check_restored_tree, round_kind="backup")
def restore_from_older_backup(record):
    change_restored_entry(record, PROBE_PATH, uid=list_probe_owners(record)[0])


@detected_by(backup_checks.check_restored_tree, round_kind="backup")
def restore_from_interrupted_backup(record):
    change_restored_entry(record, PROBE_PATH, uid=list_probe_owners(record)[-1])


@detected_by(backup_checks.check_restored_tree, round_kind="backup")
def leave_inode_to_root(record):
    change_restored_entry(record, PROBE_PATH, uid=0)


@detected_by(backup_checks.check_restored_tree, round_kind="backup")
def lose_restored_name(record):
    change_restored_entry(record, PROBE_PATH)


@detected_by(backup_checks.check_restored_tree, round_kind="backup")
def overwrite_change_of_user(record):
    damaged_tree = record.blobs[record.select_events("site_tree", label="damaged")[0]["blob"]]
    change_restored_entry(record, RECLAIMED_PATH, uid=damaged_tree[RECLAIMED_PATH]["uid"])


@detected_by(backup_checks.check_change_log, round_kind="backup")
def change_inode_without_log_record(record):
    lines = record.blobs[record.select_events("change_log")[0]["blob"]].splitlines()
    text = "\n".join(line for line in lines if f'"{PROBE_PATH}"' not in line)
    set_fields(record, "change_log", {}, blob=store_blob(record, text))


@detected_by(backup_checks.check_change_log, round_kind="backup")
def change_inode_twice(record):
    lines = record.blobs[record.select_events("change_log")[0]["blob"]].splitlines()
    entry = {"path": PROBE_PATH, "outcome": "applied", "prior": {}, "planned": {"ownership": "1:1 0600"}}
    text = "\n".join([*lines, json.dumps(entry), json.dumps(entry)])
    set_fields(record, "change_log", {}, blob=store_blob(record, text))


@detected_by(backup_checks.check_backup_list, round_kind="backup")
def complete_interrupted_backup(record):
    event = record.select_events("backup_list")[-1]
    event["complete_ids"] = [*event["complete_ids"], "interrupted"]


@detected_by(backup_checks.check_backup_list, round_kind="backup")
def lose_complete_backup(record):
    set_fields(record, "backup_list", {}, complete_ids=[])
