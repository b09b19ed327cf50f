#!/usr/bin/python3
"""Measures `report --split-by owner` on a generated export, and checks each user's findings."""

import argparse
import csv
import json
import os
import subprocess
import tempfile
from pathlib import Path

FIRST_UID = 10_000
FIRST_INODE = 1 << 40


def format_path(uid: int, index: int) -> str:
    return f"/home/{uid}/run-{index % 7}/sample-{index}.bam"


def write_export(path: Path, user_count: int, findings_per_user: int) -> None:
    with path.open("w") as file:
        for index in range(findings_per_user):
            for uid in range(FIRST_UID, FIRST_UID + user_count):
                record = {
                    "code": "data-missing",
                    "inode": hex(FIRST_INODE + index * user_count + uid),
                    "type": "file",
                    "path": format_path(uid, index),
                    "readers": {"uid": uid},
                    "readers_version": 1,
                }
                print(json.dumps(record), file=file)


def measure_report(program: Path, directory: Path, user_count: int, findings_per_user: int) -> None:
    export_path = directory / "audit.jsonl"
    write_export(export_path, user_count, findings_per_user)
    arguments = ["--fs=cephfs", "--split-by=owner", f"--from-audit={export_path}", f"--output={directory}/"]
    process = subprocess.Popen([str(program), "report", *arguments], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"report ended with the wait status {status}"
    for uid in range(FIRST_UID, FIRST_UID + user_count):
        with (directory / f"nsrebuild-report-user-{uid}-findings.csv").open(encoding="utf-8-sig") as file:
            paths = [row["path"] for row in csv.DictReader(file)]
        assert paths == [format_path(uid, index) for index in range(findings_per_user)], f"uid {uid} differs"
    print(
        f"{user_count} users, {user_count * findings_per_user} findings: "
        f"CPU {usage.ru_utime + usage.ru_stime:.1f} s, {usage.ru_maxrss >> 10} MiB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build" / "nsrebuild")
    parser.add_argument("--users", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--findings-per-user", type=int, default=250)
    options = parser.parse_args()
    for user_count in options.users:
        with tempfile.TemporaryDirectory() as directory:
            measure_report(options.program, Path(directory), user_count, options.findings_per_user)


if __name__ == "__main__":
    main()
