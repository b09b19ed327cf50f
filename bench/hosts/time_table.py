#!/usr/bin/python3
"""Prints where the time of one recovery of a trial went, as Markdown tables: see docs/testing.md."""

import argparse
import bisect
import dataclasses
import itertools
import json
import lzma
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from trial import REPLICA_COUNT

# The least CPU time that the work takes on one machine, without a network: see journal/rehearsal.md.
SCAN_SECONDS_PER_RECORD = 4.1e-6  # An object or a dentry.
SHUFFLE_SECONDS_PER_INODE = 4.7e-6  # For each of the phases `resolve` and `connect`.
CLIENT_SECONDS_PER_REQUEST = 70e-6
OSD_SECONDS_PER_READ = 100e-6
OSD_SECONDS_PER_WRITE = 190e-6
MIN_LISTED_STAGE_SHARE = 0.03
# A host is an outlier if it differs from the median or the mean by this factor.
OUTLIER_FACTOR = 1.4

Interval = tuple[float, float]


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def sum_seconds(intervals: list[Interval]) -> float:
    return sum(end - start for start, end in intervals)


class Host:
    """The samples of one storage host."""

    def __init__(self, document: Any) -> None:
        self.name = f"host{document['host']}"
        self.core_count: int = document["core_count"]
        self.cpu_speed: float = document["cpu_speed"]
        self.has_data_disks: bool = document["has_data_disks"]
        self._columns = {
            name: list(itertools.accumulate(values)) for name, values in document["samples"].items()
        }
        self._times = [milliseconds / 1000 for milliseconds in self._columns.pop("time_ms")]

    def sum_counters(self, intervals: list[Interval]) -> Counter[str]:
        """Returns each counter's increase in the intervals, by linear interpolation."""
        totals: Any = Counter()
        for interval in intervals:
            for sign, time in zip((-1, 1), interval):
                index = min(max(bisect.bisect(self._times, time), 1), len(self._times) - 1)
                earlier, later = self._times[index - 1], self._times[index]
                fraction = min(max((time - earlier) / (later - earlier), 0), 1)
                for name, values in self._columns.items():
                    totals[name] += sign * (
                        values[index - 1] + fraction * (values[index] - values[index - 1])
                    )
        return Counter(totals)


@dataclasses.dataclass
class Recovery:
    result: Any  # Its line in steps.jsonl.
    status: Any
    hosts: dict[str, Host]
    disk_bandwidth: float  # MiB/s of a host with data disks.

    def count_cores(self) -> int:
        return sum(host.core_count for host in self.hosts.values())

    def sum_counters(self, intervals: list[Interval]) -> Counter[str]:
        return sum((host.sum_counters(intervals) for host in self.hosts.values()), Counter())

    def compute_cpu_limits(self) -> dict[str, float]:
        """Returns each phase's least CPU time, divided among all cores of the storage hosts."""
        scan, plan = self.status["scan"], self.status["plan"]
        shuffle_seconds = (plan["file_count"] + plan["directory_count"]) * SHUFFLE_SECONDS_PER_INODE
        change_count = plan["object_change_count"]
        cpu_seconds = {
            "scan": (scan["listed_object_count"] + scan["dentry_count"]) * SCAN_SECONDS_PER_RECORD,
            "resolve": shuffle_seconds,
            "connect": shuffle_seconds,
            "plan": change_count * (CLIENT_SECONDS_PER_REQUEST + OSD_SECONDS_PER_READ),
            "publish": change_count * (CLIENT_SECONDS_PER_REQUEST + REPLICA_COUNT * OSD_SECONDS_PER_WRITE),
        }
        return {phase: seconds / self.count_cores() for phase, seconds in cpu_seconds.items()}

    def compute_disk_limit(self, intervals: list[Interval]) -> float:
        """Returns the time that the data disks need at their bandwidth for the bytes that they have read."""
        hosts = [host for host in self.hosts.values() if host.has_data_disks]
        kibibytes = sum(host.sum_counters(intervals)["disk_read_kib"] for host in hosts)
        return kibibytes / 1024 / len(hosts) / self.disk_bandwidth


def get_intervals(stages: list[Any], percentile: str | None = None) -> list[Interval]:
    """Returns the time from each stage's start until its end, or until that share of its agents ended."""

    def get_seconds(stage: Any) -> float:
        has_percentile = percentile is not None and stage.get("operations")
        return float(
            stage["operations"]["finish_seconds"][percentile] if has_percentile else stage["seconds"]
        )

    return merge_intervals(
        (stage["start_time"], stage["start_time"] + get_seconds(stage)) for stage in stages
    )


def count_requests(report: Any) -> int:
    return int(report["local"] + report["remote"])


def format_table(header: list[str], rows: list[list[str]]) -> str:
    return "\n".join("| " + " | ".join(row) + " |" for row in [header, ["---"] * len(header), *rows])


def format_percent(part: float, total: float) -> str:
    return f"{100 * part / total:.0f}%" if total > 0 else ""


def format_time_cells(recovery: Recovery, stages: list[Any], limit: float | None) -> list[str]:
    busy_seconds = recovery.sum_counters(get_intervals(stages))["busy_ms"] / 1000 / recovery.count_cores()
    cells = [
        f"{sum_seconds(get_intervals(stages)):.1f}",
        f"{limit:.1f}" if limit else "",
        f"{busy_seconds:.1f}",
    ]
    cells += [f"{sum_seconds(get_intervals(stages, name)):.1f}" for name in ("p50", "p90", "max")]
    reports = [stage["operations"] for stage in stages if stage.get("operations")]
    if not reports:
        return cells + ["", "", ""]
    latency = max(reports, key=count_requests)["latency_seconds"]
    cells.append(f"{sum(map(count_requests, reports)) / len(recovery.hosts):.0f}")
    return cells + [f"{1000 * latency[name]:.1f}" for name in ("p50", "p99")]


def format_usage_cells(recovery: Recovery, stages: list[Any]) -> list[str]:
    intervals = get_intervals(stages, "p90")
    counters, seconds = recovery.sum_counters(intervals), sum_seconds(intervals)
    total_ms = sum(counters[name] for name in ("busy_ms", "iowait_ms", "idle_ms", "steal_ms"))
    other_ms = max(
        0, counters["busy_ms"] - counters["agent_ms"] - counters["osd_ms"] - counters["messenger_ms"]
    )
    parts = [counters["agent_ms"], counters["osd_ms"], counters["messenger_ms"], other_ms]
    parts += [counters["iowait_ms"], counters["steal_ms"], counters["idle_ms"]]
    reports = [stage["operations"] for stage in stages if stage.get("operations")]
    task_seconds = sum(report["busy_seconds"] for report in reports)
    thread_seconds = recovery.status["thread_count"] * sum_seconds(get_intervals(stages))
    host_seconds = max(seconds * len(recovery.hosts), 1e-9)
    return [
        *(format_percent(part, total_ms) for part in parts),
        format_percent(max(0, thread_seconds - task_seconds), thread_seconds),
        format_percent(sum(report["wait_seconds"] for report in reports), task_seconds),
        format_percent(counters["disk_busy_ms"] / 1000, host_seconds),
        f"{counters['disk_operations'] / host_seconds:.0f}",
        *(f"{counters[name] / 1024 / host_seconds:.1f}" for name in ("disk_read_kib", "sent_kib")),
    ]


def explain_last_worker(recovery: Recovery, stage: Any) -> str:
    report = stage["operations"]
    worker = report["last_workers"][0]
    intervals = get_intervals([stage])
    reasons = [
        f"a fault: {name}"
        for name, fault in recovery.result.get("faults", {}).items()
        if intervals[0][0] <= fault["time"] <= intervals[0][1]
    ]
    if report["worker_count"] == 1:
        reasons.append("the only agent with a task")
    elif worker["work_share"] >= OUTLIER_FACTOR:
        reasons.append(f"more work: {worker['work_share']:.1f} times the mean")
    if host := recovery.hosts.get(worker["host"]):
        counters = host.sum_counters(intervals)
        median_speed = statistics.median(other.cpu_speed for other in recovery.hosts.values())
        available_share = 1 - counters["steal_ms"] / (1000 * sum_seconds(intervals) * host.core_count)
        if host.cpu_speed * available_share * OUTLIER_FACTOR <= median_speed:
            speed = format_percent(host.cpu_speed * available_share, median_speed)
            reasons.append(f"a slower machine: {speed} of the median speed")
        median_ms = statistics.median(
            other.sum_counters(intervals)["osd_ms"] for other in recovery.hosts.values()
        )
        if counters["iowait_ms"] * 2 >= 1000 * sum_seconds(intervals) * host.core_count:
            reasons.append(f"its disks served {counters['disk_operations']:.0f} requests")
        if counters["osd_ms"] >= max(
            OUTLIER_FACTOR * median_ms, 100 * sum_seconds(intervals) * host.core_count
        ):
            reasons.append(
                f"its OSDs used {counters['osd_ms'] / 1000:.1f} CPU s, against {median_ms / 1000:.1f}"
            )
    if worker["wait_seconds"] * 2 > worker["busy_seconds"] and report["slowest_osd_hosts"]:
        share = format_percent(worker["wait_seconds"], worker["busy_seconds"])
        slowest = report["slowest_osd_hosts"][0]
        reasons.append(f"waited for OSDs {share} of its time; all agents waited most for {slowest['host']}")
    return f"{worker['host']}: {'; '.join(reasons) or 'no outlier'}"


def format_tables(recovery: Recovery) -> str:
    stages, total_seconds = recovery.status["stages"], recovery.result["seconds"]
    cpu_limits = recovery.compute_cpu_limits()
    groups: list[tuple[str, list[Any], float | None]] = []
    long_stages = [stage for stage in stages if stage["seconds"] >= MIN_LISTED_STAGE_SHARE * total_seconds]
    for phase in dict.fromkeys(stage["phase"] for stage in stages):
        members = [stage for stage in stages if stage["phase"] == phase]
        limit = cpu_limits.get(phase, 0)
        if phase == "scan":
            limit = max(limit, recovery.compute_disk_limit(get_intervals(members)))
        groups.append((f"**{phase}**", members, limit))
        groups += [(f"`{stage['name']}`", [stage], None) for stage in members if stage in long_stages]
    total_limit = sum(limit or 0 for _, _, limit in groups)
    groups.append(("**All stages**", stages, total_limit))
    speeds = sorted(host.cpu_speed for host in recovery.hosts.values())
    summary = (
        f"The recovery took **{total_seconds:.1f} s**, against a limit of {total_limit:.1f} s."
        f" {total_seconds - sum_seconds(get_intervals(stages)):.1f} s were outside any stage."
        f" {len(speeds)} storage hosts with {recovery.count_cores()} cores gave samples."
        " Their CPU speeds were"
        f" {format_percent(speeds[0], statistics.median(speeds))} to"
        f" {format_percent(speeds[-1], statistics.median(speeds))} of the median."
    )
    time_header = ["Seconds", "Time", "Limit", "CPU per core", "50% done", "90% done", "Last done"]
    time_header += ["Requests per host", "Median ms", "Slowest 1% ms"]
    usage_header = [
        "Until 90% done",
        "Agent",
        "OSD",
        "Messenger",
        "Kernel, other",
        "On disk",
        "Stolen",
        "Idle",
    ]
    usage_header += ["Threads without a task", "Tasks waiting for OSDs", "Disk busy", "IOPS", "Read MiB/s"]
    time_rows = [[name, *format_time_cells(recovery, members, limit)] for name, members, limit in groups]
    usage_rows = [[name, *format_usage_cells(recovery, members)] for name, members, _ in groups]
    tail_rows = [
        [f"`{stage['name']}`", explain_last_worker(recovery, stage)]
        for stage in long_stages
        if stage.get("operations") and stage["operations"]["last_workers"]
    ]
    tables = [(time_header, time_rows), ([*usage_header, "Sent MiB/s"], usage_rows)]
    tables.append((["Stage", "Why the last agent was last"], tail_rows))
    return "\n\n".join([summary, *itertools.starmap(format_table, tables)])


def load_recovery(directories: list[Path], name: str, step_id: str, disk_bandwidth: float) -> Recovery:
    def find_paths(suffix: str) -> list[Path]:
        paths = [path for directory in directories for path in directory.rglob(f"{name}-{suffix}")]
        if not paths:
            raise SystemExit(f"no directory has a file {name}-{suffix}")
        return paths

    def load_documents(suffix: str) -> list[Any]:
        return [json.loads(lzma.decompress(path.read_bytes())) for path in find_paths(f"{step_id}.{suffix}")]

    lines = [line for path in find_paths("steps.jsonl") for line in path.read_text().splitlines()]
    results = {result["step"]: result for result in map(json.loads, lines)}
    hosts = {host.name: host for host in map(Host, load_documents("host.json.xz"))}
    return Recovery(results[step_id], load_documents("status.json.xz")[-1], hosts, disk_bandwidth)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directories", nargs="+", type=Path, help="contain the result directories of all hosts")
    add("--name", default="trial", help="of the trial")
    add("--step", default="02-recover", help="as in steps.jsonl (default: %(default)s)")
    add("--disk-bandwidth", type=float, default=math.inf, help="MiB/s of each host with data disks")
    arguments = parser.parse_args()
    print(
        format_tables(
            load_recovery(arguments.directories, arguments.name, arguments.step, arguments.disk_bandwidth)
        )
    )


if __name__ == "__main__":
    main()
