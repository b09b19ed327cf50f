"""The record of a run: a directory with one JSON Lines file of events per process, and compressed blobs.

Every event has `kind`, `round` and `end`, and calls also have `start`. All clients run on one host, so these
times come from one monotonic clock, whatever the clocks of the servers show.
"""

import dataclasses
import gzip
import hashlib
import json
import math
import os
import time

from promises.snapshot import Snapshot, parse_object


class EventLog:
    """Thread-safe."""

    def __init__(self, directory, name, round_index=0):
        self.directory = directory
        self.round_index = round_index
        (directory / "blobs").mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(directory / f"{name}.jsonl", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)

    def add_event(self, kind, **fields):
        event = {"kind": kind, "round": self.round_index, "end": time.monotonic(), **fields}
        os.write(self._descriptor, json.dumps(event).encode() + b"\n")
        return event

    def store_blob(self, value):
        """Returns the name under which Record.blobs has the JSON value. Equal values have one name."""
        data = json.dumps(value, sort_keys=True).encode()
        path = self.directory / "blobs" / hashlib.sha256(data).hexdigest()[:32]
        if not path.exists():
            temporary_path = self.directory / f"blob-{os.getpid()}-{time.monotonic_ns()}"
            temporary_path.write_bytes(gzip.compress(data, compresslevel=3))
            temporary_path.rename(path)
        return path.name


@dataclasses.dataclass
class Record:
    """Round 0 is the reference: a recovery without injected faults."""

    events: list
    blobs: dict
    snapshots: dict  # By the `blob` of a snapshot event.

    def select_events(self, kind, **fields):
        return [
            event
            for event in self.events
            if event["kind"] == kind and all(event.get(name) == value for name, value in fields.items())
        ]

    def get_first_command_time(self, round_index, *words):
        """Returns when the first command with one of `words` started, or infinity."""
        events = self.select_events("command_start", round=round_index)
        return min(
            (event["end"] for event in events if set(event["arguments"]) & set(words)), default=math.inf
        )

    def get_snapshot(self, label):
        """Returns the first snapshot with `label`, which is that of the reference round."""
        return self.snapshots[self.select_events("snapshot", label=label)[0]["blob"]]

    def list_distinct_snapshots(self, *labels):
        """Returns (the first round that saw it, Snapshot) for each distinct content."""
        events = reversed(self.select_events("snapshot"))
        rounds = {event["blob"]: event["round"] for event in events if event["label"] in labels}
        return [(round_index, self.snapshots[blob]) for blob, round_index in rounds.items()]


def load_record(directory):
    # A killed client can leave an incomplete last line.
    lines = [line for path in directory.glob("*.jsonl") for line in path.read_text().split("\n")[:-1]]
    blobs = {path.name: json.loads(gzip.decompress(path.read_bytes())) for path in directory.glob("blobs/*")}
    record = Record(sorted(map(json.loads, lines), key=lambda event: event["end"]), blobs, {})
    # The first snapshot is complete, and the others hold their differences from it.
    base = Snapshot({})
    for event in record.select_events("snapshot"):
        if event["blob"] not in record.snapshots:
            changes = {key: text and parse_object(text) for key, text in blobs[event["blob"]].items()}
            record.snapshots[event["blob"]] = base.apply_changes(changes)
            base = record.get_snapshot("damaged")
    return record
