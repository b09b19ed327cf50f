"""Scrubs and writes to a sample of the repaired subtrees of a reopened lab filesystem, through its MDS."""

import itertools
import json
import os
import subprocess
import time
import uuid
from typing import Any

import cephfs
from daemons import make_nsrebuild_command
from trial import FILESYSTEM_NAME, RANK_COUNT

FINDING_CODES = ("fragment-missing", "duplicate-primary", "dentry-restored", "moved", "cycle")
MAX_SUBTREE_ENTRY_COUNT = 2000
RECORDS_PER_CODE = 20


def run_mds_command(filesystem: cephfs.LibCephFS, rank: int, prefix: str, **arguments: Any) -> Any:
    command = json.dumps({"prefix": prefix, "format": "json", **arguments})
    result, output, message = filesystem.mds_command(f"{FILESYSTEM_NAME}:{rank}", command, b"")
    if result != 0:
        raise RuntimeError(f"{command} failed on rank {rank} with errno {-result}: {message}")
    return json.loads(output)


def list_repaired_directories(code: str) -> set[str]:
    command = make_nsrebuild_command("audit", "--code", code)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout is not None
        records = [json.loads(line) for line in itertools.islice(process.stdout, RECORDS_PER_CODE)]
        process.kill()
    return {
        os.path.dirname(record["path"]) if record["type"] == "file" else record["path"] for record in records
    }


def scrub_sample() -> dict[str, Any]:
    """Returns the sample's size, and the damage that the ranks have recorded."""
    paths = sorted(set().union(*map(list_repaired_directories, FINDING_CODES)))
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
            flags = os.O_CREAT | os.O_EXCL | os.O_WRONLY
            descriptor = filesystem.open(f"{path}/{uuid.uuid4()}", flags, 0o600)
            filesystem.write(descriptor, b"new", 0)
            filesystem.fsync(descriptor, 0)
            filesystem.close(descriptor)
        damage = [
            entry for rank in range(RANK_COUNT) for entry in run_mds_command(filesystem, rank, "damage ls")
        ]
    if not entry_counts:
        raise RuntimeError(f"none of {len(paths)} repaired subtrees is small enough for the sample")
    return {"subtrees": len(entry_counts), "entries": sum(entry_counts.values()), "damage": damage}
