"""The promises about the course of a job: P3, the order of P6, and the commands' documented behaviour.

Each function takes a Record and yields a description of each violation.
"""

import signal

from harness.faults import EXIT_FAILURE, EXIT_PAUSED, EXIT_REFUSED
from promises.attached_cluster import NO_MONITOR_MESSAGE
from promises.snapshot import DATA_PREFIX, is_dirfrag
from promises.stored_checks import get_reference_audit_log, list_changed_keys

PLANNING_PHASES = ("scan", "resolve", "connect", "plan")
# What a round of each kind must leave in the record, as (kind of event, fields).
REQUIRED_EVENTS = {
    "stepwise": [
        ("takeover", {}),
        ("audit", {"moment": "before a write"}),
        ("snapshot", {"label": "before a write"}),
        ("snapshot", {"label": "after waking"}),
    ],
    "repair": [("audit", {"moment": "after the first write"}), ("verify", {})],
    "writing": [("call", {"is_accepted": True}), ("call", {"error": "EROFS"}), ("served_tree", {})],
    "partial": [("snapshot", {"label": "planned"}), ("snapshot", {"label": "undone"})],
    "replacement": [
        ("snapshot", {"label": "after waking"}),
        ("snapshot", {"label": "replaced"}),
        ("served_tree", {}),
        ("cleanup", {}),
    ],
    "crash": [("snapshot", {"label": "planned"}), ("audit", {"moment": "after the first write"})],
    "backup": [("user_call", {}), ("site_tree", {"label": "restored"}), ("usability", {})],
}


def check_checkpoints(record):
    """P3: a round has one job, whose committed scan counts never fall and whose completed stages run once."""
    jobs = {}  # From round to the number of the job that ran in it.
    completed_stages, committed_counts = {}, {}
    for event in record.select_events("status"):
        is_restarted = event["end"] > record.get_first_command_time(event["round"], "--restart")
        if event["state"] == "running" and not is_restarted:
            if jobs.setdefault(event["round"], event["job"]) != event["job"]:
                yield f"round {event['round']}: job {event['job']} replaces job {jobs[event['round']]}"
        for stage in event["stages"]:
            if stage["phase"] not in PLANNING_PHASES:
                continue
            key = event["job"], stage["name"]
            if key in completed_stages and completed_stages[key][0] < event["start"]:
                if stage != completed_stages[key][1]:
                    yield f"round {event['round']}: {stage} was {completed_stages[key][1]}"
            elif stage["is_complete"]:
                completed_stages[key] = event["end"], stage
            count = stage["counters"].get("listed_objects", 0)
            earlier_end, earlier_count = committed_counts.get(key, (0, 0))
            if count > earlier_count:
                committed_counts[key] = event["end"], count
            elif count < earlier_count and earlier_end < event["start"]:
                yield f"round {event['round']}: listed_objects fell from {earlier_count} to {count}"


def check_takeover(record):
    """P3: agents complete the request of a command that was killed or paused, with no operator action."""
    for event in record.select_events("takeover"):
        if event["state"] != "succeeded":
            yield f"round {event['round']}: the job is {event['state']}: {event['outcome']}"


def check_audit_order(record):
    """P6: the whole audit log is readable from before the first write on, and is replicated like metadata."""
    expected_log = get_reference_audit_log(record)
    for event in record.select_events("audit"):
        if event["exit_code"] != 0 or record.blobs[event["blob"]] != expected_log:
            yield f"round {event['round']}: the audit log {event['moment']} is absent or different"
    for round_index, snapshot in record.list_distinct_snapshots("before a write"):
        changed_keys = list_changed_keys(snapshot, record.get_snapshot("damaged"))
        if keys := [key for key in changed_keys if is_dirfrag(key) or key.startswith(DATA_PREFIX)]:
            yield f"round {round_index}: {keys[:5]} changed before the write at which the audit log is read"
    for event in record.select_events("replication"):
        if event["state"] != event["metadata"]:
            yield f"replication of the state pool: {event['state']}, expected {event['metadata']}"


def check_device_scan(record):
    """The reference job has read the OSDs' devices, and the stepwise job has not. P4 compares the two."""
    counts = [event["device_object_count"] for event in record.select_events("status", round=0)]
    if counts[0] == 0:
        yield "the reference job has decoded no object from a device"
    if any(counts[1:]) and record.select_events("round", name="stepwise"):
        yield f"the job with --scan-path agent has decoded {max(counts[1:])} objects from devices"


def list_allowed_exit_codes(record, command):
    if command.get("fault") in ("kill", "kill-all"):
        return {0, -signal.SIGKILL}
    if command.get("fault") == "suspend":
        return {0, EXIT_FAILURE, EXIT_REFUSED, EXIT_PAUSED}
    faults = record.select_events("fault", round=command["round"])
    if "not every rank" in command["message"] and any(fault["target"].startswith("mds.") for fault in faults):
        return {EXIT_REFUSED}
    # SIGINT pauses the job for a second operator too.
    is_interrupted = any(
        command["start"] < fault["end"] < command["end"]
        for fault in record.select_events("fault", fault="interrupt")
    )
    return {0, EXIT_FAILURE, *[EXIT_PAUSED] * is_interrupted}


def check_exit_codes(record):
    """No process crashes, no agent or mount exits by itself, and no command is refused or pauses unasked."""
    for event in [*record.select_events("command"), *record.select_events("exit")]:
        is_command = event["kind"] == "command"
        allowed_codes = list_allowed_exit_codes(record, event) if is_command else {-signal.SIGKILL}
        if event["exit_code"] not in allowed_codes and NO_MONITOR_MESSAGE not in event["message"]:
            yield f"round {event['round']}: {event}"


def check_pauses(record):
    """When a command says that the job is paused, it is, unless a second operator has resumed it."""
    for event in record.select_events("pause"):
        commands = record.select_events("command", round=event["round"], fault=None)
        is_shared = any(command["start"] < event["start"] < command["end"] for command in commands)
        if event["state"] != "paused" and not is_shared:
            yield f"round {event['round']}: {event}"


def check_refusals(record):
    """Refused are: `undo` after a client's write, `cleanup` of a required job, `recover` under an MDS."""
    for event in record.select_events("refusal"):
        if event["exit_code"] != EXIT_REFUSED:
            yield f"round {event['round']}: {event}"


def check_usability(record):
    """After `recover`, the scrub is clean, no inode number is reused, and writes and `rm -r` work."""
    for event in record.select_events("usability"):
        if event["problem"]:
            yield f"round {event['round']}: {event['problem']}"


def check_completion(record):
    """Faults cost only time: every round ends, and the record has something for each check to examine."""
    required_events = [("complete", {})]
    for event in record.select_events("round"):
        required_events += REQUIRED_EVENTS[event["name"]]
    for kind, fields in required_events:
        if not record.select_events(kind, **fields):
            yield f"the record has no event {kind} with {fields}"
