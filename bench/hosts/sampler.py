"""Samples this host's use of CPU, disks and network, for time_table.py."""

import bisect
import hashlib
import itertools
import os
import threading
import time
from collections import Counter
from pathlib import Path

from daemons import read_daemon_pids

SAMPLE_SECONDS = 0.25
MILLISECONDS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
SECTORS_PER_KIB = 2
# Every column but the first is a counter. The CPU columns are sums over the cores. `agent_ms` includes the
# agent's device readers. `messenger_ms` is the time of the agent's and the OSDs' network threads, which
# `agent_ms` and `osd_ms` omit. The disk columns are sums over the disks.
COLUMNS = (
    *("time_ms", "busy_ms", "iowait_ms", "idle_ms", "steal_ms", "agent_ms", "osd_ms", "messenger_ms"),
    *("disk_busy_ms", "disk_operations", "disk_read_kib", "disk_written_kib", "sent_kib", "received_kib"),
)


def measure_cpu_speed() -> float:
    """Returns the MiB per CPU second of MD5, which no processor computes with special instructions."""
    block = bytes(1 << 20)
    durations = []
    for _ in range(5):
        start_time = time.thread_time()
        hashlib.md5(block * 8).digest()
        durations.append(time.thread_time() - start_time)
    return round(8 / min(durations), 1)


def read_stat_fields(path: str) -> tuple[str, list[str]]:
    """Returns the command name and the fields after it, of a process or thread."""
    with open(f"{path}/stat") as file:
        head, _, tail = file.read().rpartition(")")
    return head.partition("(")[2], tail.split()


def read_host_counters() -> dict[str, int]:
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "iowait": iowait, "idle": idle, "steal": steal}
    counters = Counter({f"{name}_ms": count * MILLISECONDS_PER_TICK for name, count in ticks.items()})
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.path.exists(f"/sys/block/{fields[2]}/device"):  # Omits partitions and mapped devices.
            counters["disk_operations"] += int(fields[3]) + int(fields[7])
            counters["disk_read_kib"] += int(fields[5]) // SECTORS_PER_KIB
            counters["disk_written_kib"] += int(fields[9]) // SECTORS_PER_KIB
            counters["disk_busy_ms"] += int(fields[12])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *values = line.replace(":", " ").split()
        if name != "lo":  # A sum would count the bytes of a bond or a tunnel twice.
            counters["received_kib"] = max(counters["received_kib"], int(values[0]) >> 10)
            counters["sent_kib"] = max(counters["sent_kib"], int(values[8]) >> 10)
    return counters


class DaemonCounters:
    """Accumulates the daemons' CPU time, also across their restarts."""

    def __init__(self, lab_directory: Path) -> None:
        self._lab_directory = lab_directory
        self._parent_pids: dict[str, int] = {}
        self._is_messenger: dict[str, bool] = {}
        self._previous_ticks: dict[tuple[str, int], int] = {}  # By column and daemon's process id.
        self._counters = Counter[str]()

    def read_counters(self) -> dict[str, int]:
        self._update_parent_pids()
        for daemon_type in ("agent", "osd"):
            for pid in read_daemon_pids(self._lab_directory, daemon_type).values():
                try:
                    messenger_ticks = self._read_messenger_ticks(pid)
                    self._add_ticks(f"{daemon_type}_ms", pid, self._read_family_ticks(pid) - messenger_ticks)
                    self._add_ticks("messenger_ms", pid, messenger_ticks)
                except OSError:
                    continue  # A process or thread has exited. The next sample has its time.
        return self._counters

    def _add_ticks(self, column: str, pid: int, ticks: int) -> None:
        previous_ticks = self._previous_ticks.get((column, pid), ticks)
        self._counters[column] += max(0, ticks - previous_ticks) * MILLISECONDS_PER_TICK
        self._previous_ticks[column, pid] = max(ticks, previous_ticks)

    def _update_parent_pids(self) -> None:
        known_pids, self._parent_pids = self._parent_pids, {}
        for name in filter(str.isdigit, os.listdir("/proc")):
            try:
                self._parent_pids[name] = (
                    known_pids[name] if name in known_pids else int(read_stat_fields(f"/proc/{name}")[1][1])
                )
            except OSError:
                continue

    def _read_family_ticks(self, pid: int) -> int:
        """Sums utime, stime, cutime and cstime of the process and its children."""
        names = [str(pid), *(name for name, parent in self._parent_pids.items() if parent == pid)]
        return sum(sum(map(int, read_stat_fields(f"/proc/{name}")[1][11:15])) for name in names)

    def _read_messenger_ticks(self, pid: int) -> int:
        ticks = 0
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            if self._is_messenger.get(thread_id, True):
                name, fields = read_stat_fields(f"/proc/{pid}/task/{thread_id}")
                self._is_messenger[thread_id] = name.startswith("msgr-worker")
                ticks += (int(fields[11]) + int(fields[12])) * self._is_messenger[thread_id]
        return ticks


class Sampler:
    def __init__(self, lab_directory: Path) -> None:
        self._daemon_counters = DaemonCounters(lab_directory)
        self._samples: list[list[int]] = []
        threading.Thread(target=self._take_samples, daemon=True).start()

    def _take_samples(self) -> None:
        while True:
            counters = {"time_ms": int(time.time() * 1000), **read_host_counters()}
            counters.update(self._daemon_counters.read_counters())
            self._samples.append([counters.get(column, 0) for column in COLUMNS])
            time.sleep(SAMPLE_SECONDS)

    def export_samples(self, start_time: float, end_time: float, max_count: int) -> dict[str, list[int]]:
        """Returns each column's first value and then its differences, in about `max_count` rows at most."""
        times = [sample[0] / 1000 for sample in self._samples]
        samples = self._samples[
            max(0, bisect.bisect(times, start_time) - 1) : bisect.bisect(times, end_time) + 1
        ]
        samples = samples[: -1 : len(samples) // max_count + 1] + samples[-1:]
        return {
            column: [later - earlier for earlier, later in itertools.pairwise((0, *values))]
            for column, values in zip(COLUMNS, zip(*samples))
        }
