#!/usr/bin/python3
"""Runs this host's part of the whole trial on many hosts, unattended: see docs/scale.md.

Every host starts it once, with the environment of stand-in. The operator's host appends one JSON object per
step to steps.jsonl in RESULT_DIRECTORY.
"""

import argparse
import hashlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import markers

FILESYSTEM_OPTIONS = ("--fs", "cephfs")
RECOVER_ARGUMENTS = ("recover", "--yes", "--keep-offline")
EXIT_VIOLATION = 4
HOSTS_PER_AGENT_FAULT = 50
# Every host reads a marker within this time.
MARKER_DELAY_SECONDS = 4 * markers.POLL_SECONDS

HOST_INDEX = int(os.environ["HOST_INDEX"])
MONITOR_COUNT = os.environ["MONITORS"].count(",") + 1
OSD_COUNT = int(os.environ["HOST_COUNT"]) - MONITOR_COUNT - 1
OSD_INDEX = HOST_INDEX - MONITOR_COUNT
LAB_DIRECTORY = Path(os.environ["LAB_DIRECTORY"])
RESULT_DIRECTORY = Path(os.environ["RESULT_DIRECTORY"])


def run_stand_in(*arguments: str) -> int:
    return subprocess.run(["stand-in", *arguments]).returncode


def wait_for_status(is_expected: Callable[[Any], object]) -> Any:
    while True:
        command = ["nsrebuild", "status", *FILESYSTEM_OPTIONS, "--watch", "--format=json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdout is not None
            status = next(filter(is_expected, map(json.loads, process.stdout)), None)
            process.kill()
        if status:
            return status
        time.sleep(0.5)  # The watch ends with a finished job.


def has_agent_fault(osd_index: int) -> bool:
    return osd_index % HOSTS_PER_AGENT_FAULT == 7


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))


class OsdHost:
    """Generates and checks its shard, and injects its share of the faults."""

    def run_trial(self) -> None:
        if run_stand_in("prepare") == 0:
            markers.set_marker("generated")
        with ThreadPoolExecutor() as executor:
            for future in [executor.submit(self.check_shard), executor.submit(self.inject_faults)]:
                future.result()

    def check_shard(self) -> None:
        markers.wait_for_marker("check")
        if run_stand_in("run_shard", "check", "check") in (0, EXIT_VIOLATION):
            markers.set_marker("checked")

    def inject_faults(self) -> None:
        plan = json.loads(markers.wait_for_marker("faults"))
        if OSD_INDEX == plan["frozen_osd"]:
            wait_for_status(lambda status: status["job"] == plan["job"] and status["phase"] == "publishing")
            self.send_signal("osd", signal.SIGSTOP)
            self.send_signal("agent", signal.SIGSTOP)
        elif has_agent_fault(OSD_INDEX):
            sleep_until(plan["start_time"] + plan["seconds"] * (OSD_INDEX + 0.5) / OSD_COUNT)
            self.wait_until_agent_computes()
            is_killed = OSD_INDEX // HOSTS_PER_AGENT_FAULT % 2 == 0
            self.send_signal("agent", signal.SIGKILL if is_killed else signal.SIGSTOP)
        else:
            self.kill_first_successor(plan["seconds"] / 4)

    def kill_first_successor(self, delay: float) -> None:
        with (LAB_DIRECTORY / "log" / f"agent.{OSD_INDEX}.log").open(errors="replace") as log:
            log.seek(0, os.SEEK_END)
            while "takes over" not in log.read():
                time.sleep(1)
        if markers.set_marker("successor"):
            time.sleep(delay)
            self.send_signal("agent", signal.SIGKILL)

    def wait_until_agent_computes(self) -> None:
        def read_cpu_ticks() -> int:
            fields = Path(f"/proc/{self.read_pid('agent')}/stat").read_text().rpartition(")")[2].split()
            return int(fields[11]) + int(fields[12])  # utime, stime

        while True:
            ticks = read_cpu_ticks()
            time.sleep(0.1)
            if read_cpu_ticks() >= ticks + 2:
                return

    @staticmethod
    def read_pid(daemon_type: str) -> int:
        return int((LAB_DIRECTORY / "run" / f"{daemon_type}.{OSD_INDEX}.pid").read_text())

    def send_signal(self, daemon_type: str, signal_number: signal.Signals) -> None:
        os.kill(self.read_pid(daemon_type), signal_number)
        markers.set_marker(f"fault/{signal_number.name} {daemon_type}.{OSD_INDEX}", str(time.time()))


class Operator:
    """Runs the commands. A command that fails ends the trial, and the later steps can be run by name."""

    STEPS = ("prepare", "recover", "verify", "check", "undo", "faults", "verify", "reopen", "scrub")

    def __init__(self) -> None:
        self._steps_path = RESULT_DIRECTORY / "steps.jsonl"
        self._steps_path.touch()

    def run_step(self, name: str) -> None:
        start_time = time.time()
        result = getattr(self, f"run_{name}")()
        with self._steps_path.open("a") as file:
            step = {"step": name, "start_time": start_time, "seconds": time.time() - start_time, **result}
            print(json.dumps(step), file=file)

    def _read_steps(self) -> list[Any]:
        return [json.loads(line) for line in self._steps_path.read_text().splitlines()]

    def _get_result_path(self, name: str) -> Path:
        return RESULT_DIRECTORY / f"{len(self._read_steps())}-{name}"

    def _start_nsrebuild(self, *arguments: str) -> subprocess.Popen[bytes]:
        path = self._get_result_path(arguments[0])
        with path.with_suffix(".json").open("w") as output, path.with_suffix(".log").open("w") as log:
            command = ["nsrebuild", *arguments, *FILESYSTEM_OPTIONS, "--format=json"]
            return subprocess.Popen(command, stdout=output, stderr=log)

    def _run_nsrebuild(self, *arguments: str) -> Any:
        if exit_code := self._start_nsrebuild(*arguments).wait():
            raise SystemExit(f"nsrebuild {arguments[0]} exited with {exit_code}")
        return json.loads(self._get_result_path(arguments[0]).with_suffix(".json").read_text())

    @staticmethod
    def _mark_down_osds_out() -> None:
        """With 2 replicas, two failed hosts may share a PG. The backfill would slow down a timed step."""
        with markers.connect_cluster() as cluster:
            osds = markers.run_monitor_command(cluster, "osd dump")["osds"]
            if ids := [str(osd["osd"]) for osd in osds if osd["in"] and not osd["up"]]:
                markers.run_monitor_command(cluster, "osd out", ids=ids)
                print(f"marked out: {ids}", flush=True)

    @staticmethod
    def _choose_frozen_osd() -> int:
        """Returns an OSD without an agent fault, which shares no PG with an OSD that is down."""
        with markers.connect_cluster() as cluster:
            osd_map = markers.run_monitor_command(cluster, "osd dump")
        down_osds = {osd["osd"] for osd in osd_map["osds"] if not osd["up"]}
        peers = down_osds.union(*(pg["osds"] for pg in osd_map["pg_upmap"] if down_osds & set(pg["osds"])))
        candidates = [osd for osd in range(OSD_COUNT) if osd not in peers and not has_agent_fault(osd)]
        return candidates[len(candidates) // 3]

    @staticmethod
    def _hash_audit_log() -> str:
        with subprocess.Popen(["nsrebuild", "audit", *FILESYSTEM_OPTIONS], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            digest = hashlib.sha256()
            while chunk := process.stdout.read(1 << 20):
                digest.update(chunk)
        return digest.hexdigest() if process.returncode == 0 else f"exit code {process.returncode}"

    def run_prepare(self) -> dict[str, Any]:
        run_stand_in("prepare")
        markers.wait_for_marker("generated")
        time.sleep(2 * MARKER_DELAY_SECONDS)  # The hosts start their agents.
        return {}

    def run_recover(self) -> dict[str, Any]:
        status = self._run_nsrebuild(*RECOVER_ARGUMENTS)
        return {name: status[name] for name in ("job", "agent_count", "scan")}

    def run_verify(self) -> dict[str, Any]:
        return {"digest": self._run_nsrebuild("verify")["digest"]}

    def run_check(self) -> dict[str, Any]:
        self._mark_down_osds_out()
        markers.set_marker("check")
        audit_hash = self._hash_audit_log()
        markers.wait_for_marker("checked")
        totals = subprocess.check_output(["nsrebuild-lab", "progress", "check", "--format=json"])
        return {"audit_hash": audit_hash, "totals": json.loads(totals)}

    def run_undo(self) -> dict[str, Any]:
        self._run_nsrebuild("undo", "--yes")
        return {}

    def run_faults(self) -> dict[str, Any]:
        """Kills the command, which is the coordinator, during the scan. The agents must finish the job."""
        previous = [step for step in self._read_steps() if step["step"] == "recover"][-1]
        plan = {"frozen_osd": self._choose_frozen_osd(), "seconds": previous["seconds"]}
        job, start_time = previous["job"] + 1, time.time() + MARKER_DELAY_SECONDS
        markers.set_marker("faults", json.dumps({**plan, "job": job, "start_time": start_time}))
        sleep_until(start_time)

        def is_scanning(status: Any) -> object:
            stages = [stage for stage in status["stages"] if stage["name"] == "scan_pools"]
            return status["job"] == job and stages and stages[0]["progress"] > 0.2

        with self._start_nsrebuild(*RECOVER_ARGUMENTS) as process:
            wait_for_status(is_scanning)
            process.kill()
        markers.set_marker("fault/SIGKILL command", str(time.time()))
        status = wait_for_status(lambda status: status["state"] != "running")
        seconds = time.time() - start_time
        self._get_result_path("faults.json").write_text(json.dumps(status))
        if status["state"] != "succeeded":
            raise SystemExit(f"the job ended with: {status['outcome']}")
        faults = {name: float(value) - start_time for name, value in markers.read_markers("fault/").items()}
        return {"seconds": seconds, "faults": faults}

    def run_reopen(self) -> dict[str, Any]:
        self._run_nsrebuild("publish", "--yes")
        return {}

    def run_scrub(self) -> dict[str, Any]:
        with ThreadPoolExecutor() as executor:
            audit_hash = executor.submit(self._hash_audit_log)
            scrub = subprocess.run(["scrub_sample.py"], stdout=subprocess.PIPE, text=True)
        return {"audit_hash": audit_hash.result(), "exit_code": scrub.returncode, "output": scrub.stdout}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", default=Operator.STEPS, help="operator's steps: %(default)s")
    arguments = parser.parse_args()
    os.environ["CEPH_CONF"] = str(LAB_DIRECTORY / "ceph.conf")
    if OSD_INDEX < 0:
        run_stand_in("prepare")
    elif OSD_INDEX < OSD_COUNT:
        OsdHost().run_trial()
    else:
        operator = Operator()
        for step in arguments.steps:
            operator.run_step(step)


if __name__ == "__main__":
    main()
