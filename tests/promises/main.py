"""Checks nsrebuild's promises on a lab cluster, whose filesystem it replaces. See docs/testing.md."""

import argparse
import collections
import itertools
import re
import sys
import traceback
from pathlib import Path

from promises import backup_checks, client_checks, job_checks, loss_checks, stored_checks
from promises.backup_rounds import BackupWorkload
from promises.record import load_record
from promises.rounds import RecoveryWorkload

EXIT_VIOLATION = 4
MAX_PRINTED_VIOLATIONS = 10
WORKLOADS = {"recovery": RecoveryWorkload, "backup": BackupWorkload}


def list_checks(*modules):
    return [check for module in modules for name, check in vars(module).items() if name.startswith("check_")]


CHECKS = {
    "recovery": list_checks(stored_checks, job_checks, client_checks, loss_checks),
    "backup": [
        *list_checks(backup_checks),
        job_checks.check_takeover,
        job_checks.check_exit_codes,
        job_checks.check_usability,
        job_checks.check_completion,
    ],
}


def parse_options(arguments):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("record_directory", type=lambda text: Path(text).resolve())
    parser.add_argument(
        "--conf", type=Path, help="the cluster's ceph.conf; without it, a record is only checked"
    )
    parser.add_argument("--workload", choices=WORKLOADS, default="recovery", help="what the rounds do")
    parser.add_argument("--lab-directory", type=Path, help="a cluster on this host, whose OSDs fail too")
    parser.add_argument("--fails-mds", action="store_true", help="in the backup workload, its MDSs fail too")
    parser.add_argument("--has-remote-agents", action="store_true", help="agents run on other hosts")
    parser.add_argument("--agents", type=int, default=3, help="the largest number of agents on this host")
    parser.add_argument("--objects", type=int, default=5000, help="the size of the namespace")
    parser.add_argument(
        "--max-ops", type=int, default=1500, help="slows this host's workers, to prolong phases"
    )
    parser.add_argument("--mean-gap", type=float, default=8, help="seconds between two faults of a process")
    parser.add_argument("--first-round", type=int, default=1, help="skips the earlier rounds")
    parser.add_argument("--skipped-bits", type=int, default=0, help="the random bits of those rounds")
    parser.add_argument("--rounds", type=int, default=4, help="the least number of rounds with faults")
    parser.add_argument(
        "--seconds", type=float, default=0, help="further rounds start until this time is over"
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="fixes the damage and the faults, not their timing"
    )
    return parser.parse_args(arguments)


def print_totals(record):
    def describe_event(event):
        if event["kind"] == "fault":
            return f"fault: {event['fault']} of {re.match('[a-z]+', event['target'])[0]}"
        if event["kind"] == "call":
            return f"call: {event['operation']} {event.get('error', 'succeeded')}"
        if event["kind"] == "command":
            return f"command: {event['arguments'][0]} exits with {event['exit_code']}"
        return f"{event['kind']}: {event.get('label') or event.get('moment') or 'all'}"

    round_count = len({event["round"] for event in record.events} - {0})
    print(f"{round_count} rounds in {record.events[-1]['end'] - record.events[0]['end']:.0f} s")
    statuses = [event for event in record.select_events("status") if event["round"]]
    device_jobs = {event["job"] for event in statuses if event["device_object_count"]}
    print(f"{len(device_jobs)} of {len({event['job'] for event in statuses})} observed jobs read devices")
    for description, count in sorted(collections.Counter(map(describe_event, record.events)).items()):
        print(f"{count:8}  {description}")


def main():
    options = parse_options(sys.argv[1:])
    if options.conf:
        try:
            WORKLOADS[options.workload](options).run_rounds()
        except Exception:
            traceback.print_exc()  # check_completion reports it, and the rounds before it are still checked.
    record = load_record(options.record_directory)
    print_totals(record)
    exit_code = 0
    for check in CHECKS[record.select_events("workload")[0]["name"]]:
        violations = list(check(record))
        print(f"{check.__name__}: {len(violations)} violations")
        for violation in itertools.islice(violations, MAX_PRINTED_VIOLATIONS):
            print(f"    {violation}")
            exit_code = EXIT_VIOLATION
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
