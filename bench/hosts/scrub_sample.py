#!/usr/bin/python3
"""Reads, writes and scrubs a sample of the repaired subtrees of a reopened lab filesystem, through its MDS.

Prints one JSON object, and exits with 4 if a rank has recorded damage.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import time
from typing import Any

import cephfs

FINDING_CODES = ("fragment-missing", "duplicate-primary", "dentry-restored", "moved", "cycle")
MAX_SUBTREE_ENTRY_COUNT = 2000
RANK_COUNT = 4


def run_mds_command(filesystem: cephfs.LibCephFS, rank: int, prefix: str, **arguments: Any) -> Any:
    command = json.dumps({"prefix": prefix, "format": "json", **arguments})
    result, output, message = filesystem.mds_command(f"cephfs:{rank}", command, b"")
    if result != 0:
        raise RuntimeError(f"{command} failed on rank {rank} with errno {-result}: {message}")
    return json.loads(output)


def list_repaired_directories(code: str, record_count: int) -> set[str]:
    command = ["nsrebuild", "audit", "--fs", "cephfs", "--code", code]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout is not None
        records = [json.loads(line) for line in itertools.islice(process.stdout, record_count)]
        process.kill()
    return {
        os.path.dirname(record["path"]) if record["type"] == "file" else record["path"] for record in records
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=20, help="audit records to sample per finding code")
    arguments = parser.parse_args()
    paths = sorted(
        set().union(*(list_repaired_directories(code, arguments.records) for code in FINDING_CODES))
    )
    entry_counts: dict[str, int] = {}
    with cephfs.LibCephFS(conffile="") as filesystem:
        for path in paths:
            entry_count = int(filesystem.getxattr(path, "ceph.dir.rentries"))
            is_nested = any(path.startswith(f"{sampled}/") for sampled in entry_counts)
            if is_nested or entry_count > MAX_SUBTREE_ENTRY_COUNT:
                continue
            entry_counts[path] = entry_count
            scrub = run_mds_command(filesystem, 0, "scrub start", path=path, scrubops=["recursive", "force"])
            if scrub["return_code"] != 0:
                raise RuntimeError(f"the scrub of {path} did not start: {scrub}")
        while run_mds_command(filesystem, 0, "scrub status")["scrubs"]:
            time.sleep(1)
        for path in entry_counts:
            filesystem.close(filesystem.open(f"{path}/new", os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))
        damage = [
            entry for rank in range(RANK_COUNT) for entry in run_mds_command(filesystem, rank, "damage ls")
        ]
    print(
        json.dumps({"subtrees": len(entry_counts), "entries": sum(entry_counts.values()), "damage": damage})
    )
    sys.exit(4 if damage else 0)


if __name__ == "__main__":
    main()
