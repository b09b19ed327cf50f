#!/usr/bin/python3
"""Runs one recovery of a damaged lab filesystem, for a fault that something else injects.

The command returns when the job enters PHASE, and holds the coordinator there for a moment: that is the time
to inject the fault. The trial continues in the background. It verifies the result, undoes it for the next
trial, and appends one JSON line to RECORD_FILE. Every trial must record the same digests and counts.
"""

import argparse
import fcntl
import json
import os
import signal
import subprocess
import sys
import time
from typing import Any, TextIO

HOLD_SECONDS = 3  # Shorter than the coordinator's lease.
PHASE_MARKERS = {
    "fence": "Job ",
    **{phase: f"] {phase}:" for phase in ("scan", "resolve", "connect", "plan", "publish", "reopen")},
}


def query_nsrebuild(*arguments: str) -> Any:
    command = ["nsrebuild", *arguments, "--fs", "cephfs", "--format", "json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    return json.loads(result.stdout) if result.stdout else {"error": result.stderr}


def run_recovery(phase: str, ready_pipe: TextIO) -> dict[str, Any]:
    command = ["nsrebuild", "recover", "--fs", "cephfs", "--yes", "--keep-offline"]
    start_time = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert process.stderr is not None
    lines = []
    held_at = None
    for line in process.stderr:
        lines.append(line.rstrip())
        if held_at is None and PHASE_MARKERS[phase] in line:
            held_at = line.rstrip()
            process.send_signal(signal.SIGSTOP)
            ready_pipe.close()
            time.sleep(HOLD_SECONDS)
            process.send_signal(signal.SIGCONT)
    return {
        "exit_code": process.wait(),
        "seconds": round(time.monotonic() - start_time, 1),
        "held_at": held_at,
        "log": lines,
    }


def run_trial(arguments: argparse.Namespace, ready_pipe: TextIO) -> None:
    with open(arguments.record_file, "a") as record_file:
        fcntl.flock(record_file, fcntl.LOCK_EX)  # Waits for the previous trial.
        record = {"fault": arguments.fault, "phase": arguments.phase, "start_time": time.time()}
        record.update(run_recovery(arguments.phase, ready_pipe))
        status = query_nsrebuild("status")
        report = query_nsrebuild("verify")
        record.update(
            scan=status.get("scan"),
            plan=status.get("plan"),
            coordinator_host=status.get("coordinator_host"),
            digest=report.get("digest"),
            consistent=report.get("consistent"),
        )
        record["undo_error"] = query_nsrebuild("undo", "--yes").get("error")
        record["undone_digest"] = query_nsrebuild("verify").get("digest")
        record["end_time"] = time.time()
        print(json.dumps(record), file=record_file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file", metavar="RECORD_FILE")
    parser.add_argument("fault", metavar="FAULT", help="a label for the record")
    parser.add_argument("phase", metavar="PHASE", choices=PHASE_MARKERS)
    arguments = parser.parse_args()
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() != 0:
        os.close(write_descriptor)
        os.read(read_descriptor, 1)
        return
    os.setsid()
    with open(arguments.record_file + ".errors", "a") as error_file:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(error_file.fileno(), stream.fileno())
    run_trial(arguments, os.fdopen(write_descriptor, "w"))


if __name__ == "__main__":
    main()
