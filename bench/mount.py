#!/usr/bin/python3
"""Times `nsrebuild mount` beside ceph-fuse on one generated tree, on a throwaway loopback cluster.

Every run uses a new mount, so the client's caches are cold, and its output is compared with the first run's.
The OSDs are warm. ceph-fuse is timed twice: after the MDS restarts, and with the tree in the MDS's cache.
"""

import argparse
import collections
import contextlib
import hashlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from harness.cluster import Cluster  # noqa: E402
from harness.mount import Mount, is_mounted, unmount_directory  # noqa: E402
from harness.process import wait_until  # noqa: E402

LARGE_FILE = "large-file"
WORKLOADS = {
    "find": ["find", "."],
    "find with stat": ["find", ".", "-type", "f", "-printf", r"%i %s %m %p\n"],
    "sequential read": ["cksum", LARGE_FILE],
}


@contextlib.contextmanager
def mount_ceph_fuse(cluster: Cluster) -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    command = ["ceph-fuse", "-f", str(directory)]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_mounted(directory), "ceph-fuse mounts")
            yield directory
        finally:
            unmount_directory(directory)
            process.wait(timeout=300)


def create_tree(cluster: Cluster, object_count: int, file_mib: int, seed: int) -> None:
    cluster.run_lab("generate", "--objects", object_count, "--seed", seed)
    cluster.replay_journals()
    block = random.Random(seed).randbytes(1 << 20)
    with mount_ceph_fuse(cluster) as directory, (directory / LARGE_FILE).open("wb") as large_file:
        for index in range(file_mib):
            large_file.write(index.to_bytes(8, "little") + block[8:])
        large_file.flush()
        os.fsync(large_file.fileno())
    cluster.flush_journals()


def time_workload(workload: str, directory: Path, digests: dict[str, bytes]) -> float:
    start = time.monotonic()
    output = subprocess.run(WORKLOADS[workload], cwd=directory, check=True, capture_output=True).stdout
    seconds = time.monotonic() - start
    digest = hashlib.sha256(b"\n".join(sorted(output.split(b"\n")))).digest()
    if digests.setdefault(workload, digest) != digest:
        sys.exit(f"the output of {workload!r} in {directory} differs from that of the first run")
    return seconds


def time_clients(cluster: Cluster, workload: str, digests: dict[str, bytes]) -> Iterator[tuple[str, float]]:
    cluster.fail_filesystem()
    with Mount(cluster) as mount:
        yield "nsrebuild mount", time_workload(workload, mount.directory, digests)
    cluster.replay_journals()
    for client in ("ceph-fuse, cold MDS", "ceph-fuse, warm MDS"):
        with mount_ceph_fuse(cluster) as directory:
            yield client, time_workload(workload, directory, digests)
    cluster.flush_journals()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=250_000, help="RADOS objects of the generated tree")
    parser.add_argument("--file-mib", type=int, default=2048, help="size of the file that is read")
    parser.add_argument("--osds", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    cluster = Cluster(osds=options.osds, pgs=32, conf={"mds_cache_memory_limit": 4 << 30})
    timings = collections.defaultdict(list)
    digests: dict[str, bytes] = {}
    try:
        create_tree(cluster, options.objects, options.file_mib, options.seed)
        for _ in range(options.repeats):
            for workload in WORKLOADS:
                for client, seconds in time_clients(cluster, workload, digests):
                    print(f"{workload}, {client}: {seconds:.2f} s", file=sys.stderr)
                    timings[workload, client].append(seconds)
    finally:
        cluster.destroy_cluster()
    print("| Workload | Client | Median | Runs |\n|---|---|---|---|")
    for (workload, client), runs in timings.items():
        run_list = ", ".join(f"{seconds:.2f}" for seconds in runs)
        print(f"| {workload} | {client} | {statistics.median(runs):.2f} s | {run_list} |")


if __name__ == "__main__":
    main()
