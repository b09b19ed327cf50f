#!/usr/bin/python3
"""Measures a client's latency on a local cluster, alternately without a backup and while backups run."""

import argparse
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from harness.cluster import Cluster  # noqa: E402


def time_operations(filesystem: Any, seconds: float) -> list[float]:
    """Runs in a client. An operation creates a file, waits until that is durable, and removes it."""
    latencies = []
    end_time = time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        filesystem.write_file("/latency", b"data")
        filesystem.sync_fs()
        filesystem.unlink("/latency")
        latencies.append(time.monotonic() - start_time)
    return latencies


def measure_latencies(cluster: Cluster, seconds: float, runs_backups: bool) -> None:
    from backup_latency import time_operations  # The client cannot import it from __main__.

    backup_count = 0
    with cluster.mount_client() as client, ThreadPoolExecutor() as executor:
        result = executor.submit(client.call_function, time_operations, seconds)
        while runs_backups and not result.done():
            cluster.run_nsrebuild("backup", "--keep", 1)
            backup_count += 1
        percentiles = statistics.quantiles(result.result(), n=100)
    print(
        f"{backup_count} backups, {len(result.result())} operations: "
        f"p50 {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=500000)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    cluster = Cluster(osds=4, pgs=32)
    try:
        cluster.run_lab("generate", "--objects", options.objects, timeout=3600)
        cluster.replay_journals()
        cluster.run_nsrebuild("backup")
        for _ in range(options.rounds):
            for runs_backups in (False, True):
                measure_latencies(cluster, options.seconds, runs_backups)
    finally:
        cluster.destroy_cluster()


if __name__ == "__main__":
    main()
