"""The operator's part of each step: it starts and ends the step for all hosts, and runs the commands."""

import hashlib
import itertools
import json
import logging
import lzma
import math
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from daemons import make_nsrebuild_command, wait_for_status
from markers import Markers, Monitors
from place_pgs import DATA_POOL_NAMES, compute_loss_risk, place_pgs, replace_down_osds
from scrub_sample import scrub_sample
from trial import FILESYSTEM_NAME, RANK_COUNT, RECOVERY_STEPS, Trial

EXIT_VIOLATION = 4
COMMAND_ATTEMPT_COUNT = 3
HEARTBEAT_SECONDS = 5
TAKEOVER_SECONDS = 45
BACKFILL_TIMEOUT_SECONDS = 300
# A backfill takes minutes, so a failed host is replaced only before a recovery, or if the risk that the next
# failure loses a PG is above this.
MAX_LOSS_RISK = 0.05
FAILED_AGENT_FRACTION = 0.02
KEPT_LOG_LINE_COUNT = 160  # Half from the start, and half from the end.

Result = dict[str, Any]


def wait_for_takeover(markers: Markers) -> bool:
    """Returns True after TAKEOVER_SECONDS without the operator's heartbeat, or False at the trial's end."""
    heartbeat, silent_poll_count = None, 0
    while markers.read_marker("steps/verdict") is None:
        previous_heartbeat, heartbeat = heartbeat, markers.read_marker("operator")
        silent_poll_count = silent_poll_count + 1 if heartbeat == previous_heartbeat else 0
        if silent_poll_count * HEARTBEAT_SECONDS >= TAKEOVER_SECONDS:
            return True
        time.sleep(HEARTBEAT_SECONDS)
    return False


def list_failures(results: list[Result]) -> list[str]:
    """Returns each reason why a trial with these step results has not passed."""
    reasons = ("error", "violations", "damage", "missing_faults")
    failures = [
        f"{result['step']}: {key} {result[key]}" for result in results for key in reasons if result.get(key)
    ]
    for key in ("digest", "audit_hash"):
        values = {result["step"]: result[key] for result in results if key in result}
        if len({json.dumps(value, sort_keys=True) for value in values.values()}) > 1:
            failures.append(f"{key} differs: {values}")
    return failures


class Operator:
    def __init__(self, trial: Trial, monitors: Monitors, markers: Markers) -> None:
        self._trial = trial
        self._monitors = monitors
        self._markers = markers
        self._step_id = ""
        self._failed_commands: list[str] = []  # Of the current step.
        self._record: Any = None  # What the other hosts learn about the current step.

    def run_trial(self) -> None:
        """Runs the steps that have no result yet, until one has an error."""
        trial = self._trial
        self._markers.set_marker("operator", {"host": trial.host_index})
        threading.Thread(target=self._send_heartbeats, daemon=True).start()
        results = self._markers.read_markers("results/")
        for step_index, step in enumerate(trial.steps):
            self._step_id = trial.get_step_id(step_index)
            if self._step_id not in results:
                results[self._step_id] = self._run_step(step)
            text = "".join(json.dumps(result) + "\n" for result in results.values())
            (trial.result_directory / f"{trial.name}-steps.jsonl").write_text(text)
            if "error" in results[self._step_id]:
                break
        self._markers.set_marker("steps/verdict", list_failures(list(results.values())))

    def _send_heartbeats(self) -> None:
        while self._markers.read_marker("operator")["host"] == self._trial.host_index:
            self._markers.set_marker("operator", {"host": self._trial.host_index, "time": time.time()})
            time.sleep(HEARTBEAT_SECONDS)
        logging.error("another host has become the operator")
        os._exit(1)

    def _run_step(self, step: str) -> Result:
        self._failed_commands = []
        result: Result = {"step": self._step_id, "failed_commands": self._failed_commands}
        self._record = self._markers.read_marker(f"steps/{self._step_id}")
        try:
            if self._record is None:
                result |= self._start_step(step)
            else:
                result["is_resumed"] = True  # Its time includes the failure of the previous operator.
            logging.info("step %s has started", self._step_id)
            result |= getattr(self, f"_run_{step}")()
        except Exception as error:
            logging.exception("step %s has failed", self._step_id)
            result["error"] = repr(error)
        self._store_log()
        record = {"start_time": time.time(), **(self._record or {}), "end_time": time.time()}
        result = {"start_time": record["start_time"], "seconds": time.time() - record["start_time"], **result}
        self._markers.set_marker(f"results/{self._step_id}", result)
        self._markers.set_marker(f"steps/{self._step_id}", record)
        logging.info("%s", json.dumps(result)[:1000])
        return result

    def _start_step(self, step: str) -> Result:
        result: Result = {}
        if step in ("generate", *RECOVERY_STEPS) or (
            step != "place" and compute_loss_risk(self._monitors) > MAX_LOSS_RISK
        ):
            result = self._restore_replicas()
        record: Result = {"faults": self._plan_faults()} if step == "faults" else {}
        # Every host reads the record within two polls.
        record["start_time"] = time.time() + (2 * self._markers.poll_seconds + 1) * (step == "faults")
        self._markers.set_marker(f"steps/{self._step_id}", record)
        time.sleep(max(0, record["start_time"] - time.time()))
        self._record = record
        return result

    def _restore_replicas(self) -> Result:
        """Waits up to BACKFILL_TIMEOUT_SECONDS for clean PGs, and replaces the OSDs that are down."""
        start_time, replaced_osds = time.time(), []
        deadline = time.monotonic() + BACKFILL_TIMEOUT_SECONDS
        while True:
            replaced_osds += replace_down_osds(self._trial, self._monitors)
            pg_count = sum(
                pool["pg_num"] for pool in self._monitors.run_command("osd pool ls", detail="detail")
            )
            states = self._monitors.run_command("status")["pgmap"]["pgs_by_state"]
            pg_count -= sum(state["count"] for state in states if state["state_name"] == "active+clean")
            if pg_count == 0 or time.monotonic() > deadline:
                break
            time.sleep(2)
        seconds = time.time() - start_time
        return {"replaced_osds": replaced_osds, "backfill_seconds": seconds, "unclean_pg_count": pg_count}

    def _is_filesystem_active(self) -> bool:
        filesystems = self._monitors.run_command("fs dump")["filesystems"]
        states = [info["state"] for entry in filesystems for info in entry["mdsmap"]["info"].values()]
        return states.count("up:active") == RANK_COUNT

    def _list_live_hosts(self) -> list[int]:
        osds = self._monitors.run_command("osd dump")["osds"]
        return sorted({self._trial.get_storage_index(osd["osd"]) for osd in osds if osd["up"] and osd["in"]})

    def _plan_faults(self) -> Result:
        """Spreads the agents' faults over the hosts, and over the duration of the recovery without faults."""
        results = self._markers.read_markers("results/")
        recovery = [result for step_id, result in results.items() if step_id.endswith("-recover")][-1]
        hosts = self._list_live_hosts()
        failed_host = hosts.pop(len(hosts) * 2 // 3)
        count = max(2, math.ceil(FAILED_AGENT_FRACTION * len(hosts)))
        agents = {
            hosts[len(hosts) * index // count]: {
                "signal": name,
                "delay": recovery["seconds"] * (index + 0.5) / count,
            }
            for index, name in zip(range(count), itertools.cycle(("SIGKILL", "SIGSTOP")))
        }
        return {
            "job": recovery["job"] + 1,
            "failed_host": failed_host,
            "agents": agents,
            "successor_delay": recovery["seconds"] / 4,
        }

    def _get_log_path(self) -> Path:
        return self._trial.lab_directory / "log" / f"{self._trial.name}-{self._step_id}.log"

    def _store_log(self) -> None:
        """With a failed host, the log has a warning for each task."""
        if self._get_log_path().exists():
            lines = self._get_log_path().read_bytes().splitlines()
            lines[KEPT_LOG_LINE_COUNT // 2 : -KEPT_LOG_LINE_COUNT // 2] = []
            self._trial.get_result_path(self._step_id, "log.xz").write_bytes(lzma.compress(b"\n".join(lines)))

    def _start_nsrebuild(self, *arguments: str) -> subprocess.Popen[bytes]:
        with self._get_log_path().open("a") as log:
            return subprocess.Popen(make_nsrebuild_command(*arguments), stdout=subprocess.PIPE, stderr=log)

    def _query_nsrebuild(self, *arguments: str) -> Any:
        """Repeats a command that has failed, which resumes its job."""
        for _ in range(COMMAND_ATTEMPT_COUNT):
            process = self._start_nsrebuild(*arguments)
            output = process.communicate()[0]
            if process.returncode in (0, EXIT_VIOLATION) and output:
                return json.loads(output)
            self._failed_commands.append(f"{arguments[0]} exited with {process.returncode}")
        raise RuntimeError(f"`nsrebuild {arguments[0]}` exited with {process.returncode}: see its log")

    def _store_output(self, document: Any) -> None:
        path = self._trial.get_result_path(self._step_id, "status.json.xz")
        path.write_bytes(lzma.compress(json.dumps(document).encode()))

    def _store_stage_times(self, status: Any) -> None:
        stages = [stage for stage in status["stages"] if stage["start_time"] >= self._record["start_time"]]
        self._store_output({stage["name"]: stage["seconds"] for stage in stages})

    def _hash_audit_log(self) -> str:
        for _ in range(COMMAND_ATTEMPT_COUNT):
            with self._start_nsrebuild("audit") as process:
                digest = hashlib.file_digest(process.stdout, "sha256")  # type: ignore[arg-type]
            if process.returncode == 0:
                return digest.hexdigest()
            self._failed_commands.append(f"audit exited with {process.returncode}")
        raise RuntimeError(f"`nsrebuild audit` exited with {process.returncode}: see its log")

    def _wait_for_shards(self) -> Result:
        while (totals := self._markers.read_marker(f"totals/{self._step_id}")) is None:
            errors = self._markers.read_markers(f"errors/{self._step_id}/")
            if 2 * len(errors) > self._trial.storage_host_count:
                raise RuntimeError(f"{len(errors)} shards have failed: see log/shard.log on their hosts")
            time.sleep(self._markers.poll_seconds)
        # The other shards poll less often, and their OSDs have real-time scheduling until then.
        time.sleep(1 + self._trial.storage_host_count / 100)
        return dict(totals)

    def _run_place(self) -> Result:
        trial, monitors = self._trial, self._monitors
        if self._markers.read_marker("active") is None:
            while not self._is_filesystem_active():
                time.sleep(1)  # Host 0 waits for the OSDs, and creates the filesystem.
            time.sleep(HEARTBEAT_SECONDS)  # It must also see the ranks active.
            self._markers.set_marker("active", True)
        monitors.run_command("osd pool create", pool=f"nsrebuild.{FILESYSTEM_NAME}", pg_num=trial.pgs // 2)
        if "--second-pool" in trial.generate_options:
            monitors.run_command("osd pool create", pool=DATA_POOL_NAMES[1], pg_num=trial.pgs // 2)
            monitors.run_command("fs add_data_pool", fs_name=FILESYSTEM_NAME, pool=DATA_POOL_NAMES[1])
        monitors.run_command("osd set", key="noout")
        monitors.run_command("fs fail", fs_name=FILESYSTEM_NAME)
        place_pgs(trial, monitors)
        return {"live_host_count": len(self._list_live_hosts())}

    def _run_generate(self) -> Result:
        return self._wait_for_shards()

    def _run_drop_caches(self) -> Result:
        """A host that has failed meanwhile is not waited for beyond BACKFILL_TIMEOUT_SECONDS."""
        deadline = time.monotonic() + BACKFILL_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if len(self._markers.read_markers(f"dropped/{self._step_id}/")) >= self._trial.storage_host_count:
                break
            time.sleep(self._markers.poll_seconds)
        time.sleep(2 * HEARTBEAT_SECONDS)  # The manager learns that the PGs are peering.
        return {}

    def _get_recover_arguments(self) -> list[str]:
        return ["recover", "--yes", "--keep-offline", *self._trial.recover_options]

    def _summarize_recovery(self, status: Any) -> Result:
        seconds = time.time() - self._record["start_time"]
        self._store_output(status)
        if status["state"] != "succeeded":
            raise RuntimeError(f"the job has the state {status['state']}: {status['outcome']}")
        return {"seconds": seconds, **{key: status[key] for key in ("job", "agent_count", "scan")}}

    def _run_recover(self) -> Result:
        return self._summarize_recovery(self._query_nsrebuild(*self._get_recover_arguments()))

    def _run_verify(self) -> Result:
        report = self._query_nsrebuild("verify")
        self._store_output(report)
        return {"digest": report["digest"], "violations": None if report["consistent"] else "see its status"}

    def _run_check(self) -> Result:
        audit_hash = self._hash_audit_log()
        return {"audit_hash": audit_hash, **self._wait_for_shards()}

    def _run_undo(self) -> Result:
        self._store_stage_times(self._query_nsrebuild("undo", "--yes"))
        return {}

    def _run_cleanup(self) -> Result:
        """Deletes the latest job, which the next recovery would otherwise compare its listing with."""
        self._query_nsrebuild("cleanup", "--discard-audit-log")
        return {}

    def _run_faults(self) -> Result:
        """Kills the command, which is the coordinator, during the scan. The agents must finish the job."""
        plan = self._record["faults"]

        def has_scan_progress(status: Any) -> bool:
            stages = [stage for stage in status["stages"] if stage["name"].startswith("scan")]
            return status["job"] == plan["job"] and bool(stages) and stages[0]["progress"] > 0.1

        exit_event = threading.Event()
        with self._start_nsrebuild(
            *self._get_recover_arguments()
        ) as process, ThreadPoolExecutor() as executor:
            executor.submit(process.communicate).add_done_callback(lambda _: exit_event.set())
            if status := wait_for_status(has_scan_progress, exit_event):
                process.kill()
        if status is None and process.returncode != 0:
            raise RuntimeError(f"`nsrebuild recover` exited with {process.returncode}: see its log")
        if status and status["stages"][-1]["phase"] == "scan":
            fault = {"host": self._trial.host_index, "time": time.time()}
            self._markers.set_marker(f"faults/{self._step_id}/coordinator", fault)
        status = wait_for_status(lambda status: status["state"] != "running", threading.Event())
        result = self._summarize_recovery(status)
        faults = self._markers.read_markers(f"faults/{self._step_id}/")
        expected_faults = {
            "coordinator",
            "successor",
            "host",
            *(f"agent-{index}" for index in plan["agents"]),
        }
        return {**result, "faults": faults, "missing_faults": sorted(expected_faults.difference(faults))}

    def _run_reopen(self) -> Result:
        self._store_stage_times(self._query_nsrebuild("publish", "--yes", "--ambiguous-clients=ignore"))
        return {}

    def _run_scrub(self) -> Result:
        with ThreadPoolExecutor() as executor:
            audit_hash = executor.submit(self._hash_audit_log)
            return {**scrub_sample(), "audit_hash": audit_hash.result()}
