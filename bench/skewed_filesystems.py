#!/usr/bin/python3
"""Repairs skewed filesystems at two sizes ten times apart, on local clusters, and checks each result.

Exits with 1 if a command exceeds its memory, or if its CPU time or operations grow faster than n log n.
"""

import argparse
import dataclasses
import json
import math
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from harness.cluster import Cluster  # noqa: E402
from harness.memory import measure_peak_memory  # noqa: E402
from harness.objects import read_object, read_omap  # noqa: E402
from shapes import CLUSTER_CONF, SHAPES, TIMEOUT, Shape  # noqa: E402

MIB = 1 << 20
SIZE_RATIO = 10
THREAD_COUNT = 4
CONSTANT_BYTES = 64 * MIB  # Beyond the limit: see docs/performance.md.


@dataclasses.dataclass
class Cost:
    peak_bytes: int
    cpu_seconds: float
    operation_count: int  # As the OSD counts them.


def count_operations(cluster: Cluster) -> int:
    output = cluster.run_tool(
        "ceph", "daemon", cluster.directory / "run" / "osd.0.asok", "perf", "dump"
    ).stdout
    return int(json.loads(output)["osd"]["op"])


def read_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_command(cluster: Cluster, *arguments: object) -> Cost:
    operation_count = count_operations(cluster)
    cpu_seconds = read_cpu_seconds()
    process = cluster.start_nsrebuild(*arguments)
    peak_bytes = measure_peak_memory(process, TIMEOUT)
    assert process.returncode == 0, process.log_path.read_text()[-4000:]
    return Cost(peak_bytes, read_cpu_seconds() - cpu_seconds, count_operations(cluster) - operation_count)


def hash_metadata_objects(cluster: Cluster) -> dict[str, int]:
    pool = cluster.open_pool(cluster.metadata_pool)
    names = cluster.list_objects(cluster.metadata_pool)
    return {name: hash((read_object(pool, name), *read_omap(pool, name).items())) for name in names}


def measure_shape(cluster: Cluster, shape: Shape, size: int, memory_limit: int) -> dict[str, Cost]:
    """Returns the cost of each command. `cluster` is new, and has one OSD and CLUSTER_CONF."""
    target = shape.create(cluster, size)
    prior_hashes = hash_metadata_objects(cluster)
    limits = ("--threads", THREAD_COUNT, "--memory-limit", memory_limit)
    costs = {"recover": measure_command(cluster, "recover", "--yes", "--keep-offline", *limits)}
    shape.check(cluster, size)
    costs["verify"] = measure_command(cluster, "verify", *limits)
    costs["report"] = measure_command(cluster, "report", "--output", cluster.directory / "report.html")
    costs["explain"] = measure_command(cluster, "explain", target)
    costs["undo"] = measure_command(cluster, "undo", "--yes", *limits)
    hashes = hash_metadata_objects(cluster)
    changed_names = [name for name in {*hashes, *prior_hashes} if hashes.get(name) != prior_hashes.get(name)]
    assert changed_names == [], f"undo has not restored {sorted(changed_names)[:20]}"
    return costs


def list_excesses(small: Cost, large: Cost, small_size: int, memory_limit: int) -> list[str]:
    max_ratio = SIZE_RATIO * math.log(SIZE_RATIO * small_size) / math.log(small_size)
    is_exceeded = {
        "memory": max(small.peak_bytes, large.peak_bytes) > memory_limit + CONSTANT_BYTES,
        "CPU time": large.cpu_seconds > max_ratio * small.cpu_seconds,
        "operations": large.operation_count > max_ratio * small.operation_count,
    }
    return [name for name, value in is_exceeded.items() if value]


def compare_sizes(name: str, scale: float, memory_limit: int) -> bool:
    """Prints a row for each command. Returns whether all are within their bounds."""
    small_size = int(SHAPES[name].size * scale) // SIZE_RATIO
    results = []
    for size in (small_size, SIZE_RATIO * small_size):
        cluster = Cluster(conf=CLUSTER_CONF)
        try:
            results.append(measure_shape(cluster, SHAPES[name], size, memory_limit))
        finally:
            cluster.destroy_cluster()
    print(f"{name}: {small_size} and {SIZE_RATIO * small_size}")
    print(f"{'':10}{'peak MiB':>16}{'CPU s':>16}{'operations':>20}  exceeded")
    is_within_bounds = True
    for command, small in results[0].items():
        large = results[1][command]
        excesses = list_excesses(small, large, small_size, memory_limit)
        is_within_bounds &= not excesses
        print(
            f"  {command:8}{small.peak_bytes // MIB:8}{large.peak_bytes // MIB:8}"
            f"{small.cpu_seconds:8.1f}{large.cpu_seconds:8.1f}"
            f"{small.operation_count:10}{large.operation_count:10}  {', '.join(excesses)}",
            flush=True,
        )
    return is_within_bounds


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", action="append", choices=SHAPES, help="repeatable; the default is all")
    parser.add_argument("--scale", type=float, default=1, help="multiplies both sizes")
    parser.add_argument("--memory-limit", type=int, default=128, metavar="MIB")
    options = parser.parse_args()
    results = [
        compare_sizes(name, options.scale, options.memory_limit * MIB) for name in options.shape or SHAPES
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
