"""A storage host's part of each step: its shard of the lab's commands, and its share of the faults."""

import contextlib
import json
import logging
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from daemons import read_daemon_pids, start_daemons, stop_daemons, wait_for_status
from markers import Markers
from sampler import read_stat_fields
from trial import Trial

EXIT_VIOLATION = 4
PAUSE_SECONDS = 45  # Longer than any timeout after which the coordinator replaces an agent.
OSD_REQUEST_THREADS = ("msgr-worker", "tp_osd_tp", "bstore_kv", "bstore_aio")


class StorageStep:
    """Starts in the constructor, and runs until end_step()."""

    def __init__(self, trial: Trial, markers: Markers, step_index: int, record: Any) -> None:
        self._trial = trial
        self._markers = markers
        self._step_id = trial.get_step_id(step_index)
        self._record = record
        self._end_event = threading.Event()
        actions: dict[str, list[Callable[[], None]]] = {
            "generate": [self._generate_shard],
            "check": [lambda: self._run_shard("check")],
            "drop_caches": [self._drop_caches],
            "faults": [self._fail_host, self._fail_agent, self._kill_successor],
        }
        self._threads = [
            threading.Thread(target=action) for action in actions.get(trial.steps[step_index], [])
        ]
        for thread in self._threads:
            thread.start()

    def end_step(self) -> None:
        self._end_event.set()
        for thread in self._threads:
            thread.join()
        if "faults" not in self._record:
            return
        if self._record["faults"]["failed_host"] == self._trial.storage_index:
            self._signal_daemons(signal.SIGKILL, "osd", "agent")
        elif not self._read_pids("agent"):
            start_daemons(self._trial)

    def _read_pids(self, daemon_type: str) -> list[int]:
        return list(read_daemon_pids(self._trial.lab_directory, daemon_type).values())

    def _generate_shard(self) -> None:
        start_daemons(self._trial)  # The filesystem exists now, so this starts the agent.
        self._run_shard("generate", "--damaged", *self._trial.generate_options)

    def _run_shard(self, *arguments: str) -> None:
        """Returns when all shards are finished, those of failed hosts too, and publishes their totals."""
        trial = self._trial
        command = ["nsrebuild-lab", *arguments, f"--run={trial.name}-{self._step_id}", "--format=json"]
        command += [f"--shard={trial.storage_index}", f"--shard-count={trial.storage_host_count}"]
        with self._use_real_time_scheduling(), (trial.lab_directory / "log" / "shard.log").open("a") as log:
            threads = f"--threads={4 * trial.osds_per_host}"
            result = subprocess.run([*command, threads], stdout=subprocess.PIPE, stderr=log)
        if result.returncode not in (0, EXIT_VIOLATION):
            logging.error("%s exited with %d", command, result.returncode)
            self._markers.set_marker(f"errors/{self._step_id}/{trial.storage_index}", result.returncode)
        elif self._markers.read_marker(f"totals/{self._step_id}") is None:
            self._markers.set_marker(f"totals/{self._step_id}", json.loads(result.stdout))

    @contextlib.contextmanager
    def _use_real_time_scheduling(self) -> Iterator[None]:
        """On one core, each OSD thread then drains its queue in one go: see journal/lab-cost.md."""

        def set_policy(policy: int, priority: int) -> None:
            for pid in self._read_pids("osd"):
                for path in Path(f"/proc/{pid}/task").glob("*"):
                    with contextlib.suppress(OSError):  # It needs root, and is only faster.
                        if read_stat_fields(str(path))[0].startswith(OSD_REQUEST_THREADS):
                            os.sched_setscheduler(int(path.name), policy, os.sched_param(priority))

        if os.cpu_count() == 1:
            set_policy(os.SCHED_RR | os.SCHED_RESET_ON_FORK, 1)
        try:
            yield
        finally:
            set_policy(os.SCHED_OTHER, 0)

    def _drop_caches(self) -> None:
        """Only a restart empties RocksDB's block cache."""
        stop_daemons(self._trial, "osd")
        start_daemons(self._trial)
        for path in self._trial.lab_directory.glob("run/osd.*.pid"):
            command = ["ceph", "--admin-daemon", str(path.with_suffix(".asok")), "status"]
            while b'"active"' not in subprocess.run(command, capture_output=True).stdout:
                time.sleep(1)
        os.sync()
        Path("/proc/sys/vm/drop_caches").write_text("3")
        self._markers.set_marker(f"dropped/{self._step_id}/{self._trial.storage_index}", True)

    def _signal_daemons(self, signal_number: signal.Signals, *daemon_types: str) -> None:
        for daemon_type in daemon_types:
            for pid in self._read_pids(daemon_type):
                os.kill(pid, signal_number)

    def _inject_fault(self, name: str, signal_number: signal.Signals, *daemon_types: str) -> None:
        self._signal_daemons(signal_number, *daemon_types)
        fault = {"host": self._trial.host_index, "time": time.time()}
        self._markers.set_marker(f"faults/{self._step_id}/{name}", fault)

    def _fail_host(self) -> None:
        """Stops the daemons for good. As with a destroyed host, their peers get no reset and no reply."""
        plan = self._record["faults"]
        if plan["failed_host"] == self._trial.storage_index and wait_for_status(
            lambda status: status["job"] == plan["job"] and status["phase"] == "publishing", self._end_event
        ):
            self._inject_fault("host", signal.SIGSTOP, "osd", "agent")

    def _fail_agent(self) -> None:
        fault = self._record["faults"]["agents"].get(str(self._trial.storage_index))
        if fault is None or not self._wait_for_fault_time(self._record["start_time"] + fault["delay"]):
            return
        if not self._wait_until_agent_computes():
            return
        self._inject_fault(f"agent-{self._trial.storage_index}", signal.Signals[fault["signal"]], "agent")
        self._end_event.wait(PAUSE_SECONDS)
        self._signal_daemons(signal.SIGCONT, "agent")

    def _wait_for_fault_time(self, fault_time: float) -> bool:
        """Returns early when the host has failed, since this recovery may be faster than the previous one."""
        while time.time() < fault_time and self._markers.read_marker(f"faults/{self._step_id}/host") is None:
            if self._end_event.wait(0.5):
                break
        return not self._end_event.is_set()

    def _wait_until_agent_computes(self) -> bool:
        def read_cpu_ticks() -> int:
            paths = [f"/proc/{pid}" for pid in self._read_pids("agent")]
            return sum(int(field) for path in paths for field in read_stat_fields(path)[1][11:13])

        ticks = read_cpu_ticks()
        while not self._end_event.wait(0.1):
            previous_ticks, ticks = ticks, read_cpu_ticks()
            if ticks >= previous_ticks + 2:
                return True
        return False

    def _kill_successor(self) -> None:
        """Kills this host's agent if it is the first to take over from the killed command."""
        log_path = self._trial.lab_directory / "log" / f"agent.{self._trial.storage_index}.log"
        with log_path.open(errors="replace") as log:
            log.seek(0, os.SEEK_END)
            while "takes over" not in log.read():
                if self._end_event.wait(0.5):
                    return
        if self._markers.read_marker(f"successor/{self._step_id}") is None:
            self._markers.set_marker(f"successor/{self._step_id}", self._trial.host_index)
            if self._wait_for_fault_time(time.time() + self._record["faults"]["successor_delay"]):
                self._inject_fault("successor", signal.SIGKILL, "agent")
