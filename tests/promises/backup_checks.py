"""The promises of `backup` and `restore-attributes`, as a stock client sees them.

Each check takes a Record and yields a description of each violation.
"""

import collections
import itertools
import json
import posixpath

from promises.backup_rounds import BACKUP_COMMAND, KEPT_BACKUP_COUNT
from promises.site_users import LOST_HOMES, RECLAIMED_PATH, RENAMED_SUFFIX


def get_tree(record, round_index, label):
    return record.blobs[record.select_events("site_tree", round=round_index, label=label)[0]["blob"]]


def list_restored_rounds(record):
    return [event["round"] for event in record.select_events("site_tree", label="restored")]


def has_lost_attributes(path):
    """A hard link's primary dentry is in an intact home."""
    return posixpath.dirname(path) in LOST_HOMES and posixpath.basename(path) != "link"


def list_backed_up_values(initial_value, calls, backup):
    """Returns each value that the field may have had while the command `backup` ran."""
    earlier_values = [initial_value, *(call["value"] for call in calls if call["end"] < backup["start"])]
    overlapping = [call for call in calls if call["end"] >= backup["start"] and call["start"] < backup["end"]]
    return [earlier_values[-1], *(call["value"] for call in overlapping)]


def list_allowed_values(record, round_index):
    """Maps each expected path to {field: the values that it may have after the restoration}."""
    backup = record.select_events("command", round=round_index, arguments=BACKUP_COMMAND, exit_code=0)[-1]
    incident_time = record.select_events("incident", round=round_index)[0]["end"]
    histories = collections.defaultdict(list)
    for call in record.select_events("user_call", round=round_index):
        histories[call["path"], call["field"]].append(call)
    allowed_values = {}
    for path, entry in get_tree(record, round_index, "initial").items():
        fields = {}
        for field, initial_value in {**entry, "path": path}.items():
            calls = histories[path, field]
            if has_lost_attributes(path) and not (calls and calls[-1]["start"] > incident_time):
                fields[field] = list_backed_up_values(initial_value, calls, backup)
            else:
                fields[field] = [calls[-1]["value"] if calls else initial_value]
        if path == RECLAIMED_PATH:
            repaired_entry = get_tree(record, round_index, "repaired")[path]
            fields.update({field: [repaired_entry[field]] for field in ("gid", "mode", "xattr")})
        allowed_values[fields.pop("path")[0]] = fields
    return allowed_values


def check_restored_tree(record):
    """P7, P8: a lost attribute has a value from the newest complete backup's time. Every other one stays."""
    for round_index in list_restored_rounds(record):
        tree = get_tree(record, round_index, "restored")
        allowed_values = list_allowed_values(record, round_index)
        for path in sorted(tree.keys() ^ allowed_values.keys()):
            yield f"round {round_index}: {path} is {'unexpected' if path in tree else 'missing'}"
        for path in sorted(tree.keys() & allowed_values.keys()):
            for field, values in allowed_values[path].items():
                if (value := tree[path][field]) not in values:
                    yield f"round {round_index}: {path} has the {field} {value!r}, expected one of {values}"


def check_change_log(record):
    """Each lost inode that the command has changed has one applied record, and no other inode has one.

    A command cannot tell whether a suspended one has restored values that equal the repaired ones. So it may
    add a record whose planned values all equal its prior ones.
    """
    for round_index in list_restored_rounds(record):
        text = record.blobs[record.select_events("change_log", round=round_index)[0]["blob"]]
        change_counts = collections.Counter()
        for entry in map(json.loads, text.splitlines()):
            if entry["outcome"] == "applied" and "action" not in entry:
                is_change = any(entry["prior"].get(name) != value for name, value in entry["planned"].items())
                change_counts[entry["path"].removesuffix(RENAMED_SUFFIX)] += is_change
        actual = collections.Counter({path: max(1, count) for path, count in change_counts.items()})
        lost_paths = set(filter(has_lost_attributes, get_tree(record, round_index, "initial")))
        expected = collections.Counter(lost_paths - {RECLAIMED_PATH})
        for path in sorted((actual - expected) + (expected - actual)):
            yield f"round {round_index}: {path} has {actual[path]} applied records, expected {expected[path]}"


def check_backup_list(record):
    """A backup is complete exactly if its command has succeeded, and --keep spares the newest ones."""
    commands = record.select_events("command", arguments=BACKUP_COMMAND, exit_code=0)
    for earlier, later in itertools.pairwise(record.select_events("backup_list")):
        earlier_ids, later_ids = earlier["complete_ids"], later["complete_ids"]
        new_ids = sorted(set(later_ids) - set(earlier_ids))
        success_count = sum(earlier["end"] < command["end"] < later["end"] for command in commands)
        if len(new_ids) != success_count:
            yield f"round {later['round']}: {success_count} commands have succeeded and stored {new_ids}"
        required_ids = [*earlier_ids, *new_ids][-KEPT_BACKUP_COUNT:] if new_ids else earlier_ids
        if missing_ids := sorted(set(required_ids) - set(later_ids)):
            yield f"round {later['round']}: the backups {missing_ids} are gone"
