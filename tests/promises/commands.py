"""The operator: runs commands, injects one fault into each, and repeats them as the exit codes advise."""

import dataclasses
import itertools
import json
import signal
import time

from harness import faults
from harness.process import wait_until
from promises.attached_cluster import COMMAND_TIMEOUT, NO_MONITOR_MESSAGE, read_last_message

BACKUP_STAGES = ("scan_journals", "scan_dirfrags", "resolve_links", "write_inodes", "write_children")
RESTORE_LOG_LINES = ("logged", "sent the change", "synced")
TRIGGER_LOG_LINES = {
    **faults.PHASE_LOG_LINES,
    "write": faults.WRITE_LOG_LINE,
    "later write": faults.WRITE_LOG_LINE,  # The audit log is not that of the reference.
    "publish": "stage write_objects",  # The stage of a subtree has a suffix.
    "undo": "phase undo:",
    "rollback": "stage roll_back",
    "invalidate": "stage invalidate",
    **{stage: f"stage {stage}" for stage in BACKUP_STAGES},
    **{line: line for line in RESTORE_LOG_LINES},
}
# "hold" is shorter than the lease and "pause" is longer. "suspend" lasts until the end of the round.
COMMAND_FAULTS = ("kill", "suspend", "cut-off", "kill-all", "pause", "interrupt", "hold")
FAULT_SECONDS = {"hold": 3, "pause": 7, "cut-off": 7}
MAX_ATTEMPT_COUNT = 20
# An agent cannot complete these.
COMMANDS_WITHOUT_TAKEOVER = ("backup", "restore-attributes")


@dataclasses.dataclass(frozen=True)
class CommandFault:
    """The fault starts `delay` seconds after the log line of `trigger`, which the command may never reach.

    The default `kind` is the next one of COMMAND_FAULTS.
    """

    trigger: str
    delay: float
    kind: str = ""


class Operator:
    def __init__(self, cluster, log, has_remote_agents):
        self.agents = []
        self.worker_options = ()
        self._cluster = cluster
        self._log = log
        self._fault_kinds = itertools.cycle(COMMAND_FAULTS)
        self._has_remote_agents = has_remote_agents
        self._suspended_commands = []

    def skip_fault_kinds(self, count):
        self._fault_kinds = itertools.islice(self._fault_kinds, count, None)

    def run_query(self, command, *arguments, may_fail=False):
        """Runs a command that only reads, again if it fails to reach Ceph. Returns the CompletedProcess."""

        def run_once():
            options = {"expected_code": None, "timeout": COMMAND_TIMEOUT}
            result = self._cluster.run_nsrebuild(command, *arguments, **options)
            has_failed = result.returncode == faults.EXIT_FAILURE or NO_MONITOR_MESSAGE in result.stderr
            if may_fail or not has_failed:
                return result
            self._log.add_event("failed_query", command=command, message=result.stderr[-500:])
            return None

        return wait_until(run_once, f"{command} answers", timeout=COMMAND_TIMEOUT, interval=1)

    def record_query(self, command, *arguments, kind=None, may_fail=False, **fields):
        result = self.run_query(command, *arguments, may_fail=may_fail)
        blob = self._log.store_blob(result.stdout)
        return self._log.add_event(kind or command, exit_code=result.returncode, blob=blob, **fields)

    def read_status(self):
        """Returns None before the first job."""
        start = time.monotonic()
        result = self.run_query("status", "--format", "json")
        if result.returncode != 0:
            return None
        status = json.loads(result.stdout)
        fields = ("job", "phase", "request", "state", "outcome", "coordinator_host", "rados_namespace")
        # A fault may send a PG to the next scan path.
        device_object_count = status["scan"].pop("device_decoded_object_count") if status["scan"] else 0
        self._log.add_event(
            "status",
            device_object_count=device_object_count,
            start=start,
            wall_time=time.time(),
            blob=self._log.store_blob({name: status[name] for name in ("scan", "plan")}),
            stages=[
                {name: stage[name] for name in ("name", "phase", "is_complete", "start_time", "counters")}
                for stage in status["stages"]
            ],
            **{name: status[name] for name in fields},
        )
        return status

    def start_command(self, arguments, trigger=None):
        environment = {"SPDLOG_LEVEL": "debug"}
        if trigger:
            environment["FAULT_STOP_AT"] = TRIGGER_LOG_LINES[trigger]
        event = self._log.add_event("command_start", arguments=arguments)
        options = () if arguments[0] == "restore-attributes" else self.worker_options
        process = self._cluster.start_nsrebuild(*arguments, *options, environment=environment)
        process.fields = {"arguments": arguments, "start": event["end"], "log": process.log_path.name}
        return process

    def finish_command(self, process):
        exit_code = process.wait(COMMAND_TIMEOUT)
        message = read_last_message(process)
        self._log.add_event("command", exit_code=exit_code, message=message, **process.fields)
        return exit_code

    def attempt_command(self, arguments, fault=None):
        """Returns the exit code, or None if the command is suspended."""
        process = self.start_command(arguments, fault and fault.trigger)
        if fault and self._wait_for_trigger(process, fault):
            kind = process.fields["fault"] = fault.kind or next(self._fault_kinds)
            self._log.add_event("fault", fault=kind, target="command", trigger=fault.trigger)
            print(f"{kind} of {arguments[0]} in {fault.trigger}", flush=True)
            self._apply_fault(process, kind)
            if kind == "suspend":
                return None
        exit_code = self.finish_command(process)
        is_paused = exit_code == faults.EXIT_PAUSED and "the job is paused" in read_last_message(process)
        if is_paused and arguments[0] not in COMMANDS_WITHOUT_TAKEOVER:
            self._log.add_event("pause", state=self.read_status()["state"], **process.fields)
        return exit_code

    def complete_command(self, arguments, fault=None):
        for _ in range(MAX_ATTEMPT_COUNT):
            exit_code = self.attempt_command(arguments, fault)
            fault = None
            if exit_code == 0:
                return
            if exit_code == faults.EXIT_REFUSED and arguments[0] in COMMANDS_WITHOUT_TAKEOVER:
                self._cluster.wait_until_active()
            has_agents = self.agents or self._has_remote_agents
            if exit_code in (None, -signal.SIGKILL) and has_agents:
                if arguments[0] not in COMMANDS_WITHOUT_TAKEOVER:
                    self.wait_for_takeover()
            # Repeating a `recover` that has finished would be refused, since an MDS runs.
            if arguments == ["recover", "--yes"] and (self.read_status() or {}).get("phase") == "finished":
                return
        raise AssertionError(f"{arguments} did not succeed in {MAX_ATTEMPT_COUNT} attempts")

    def has_suspended_commands(self):
        return bool(self._suspended_commands)

    def resume_suspended_commands(self):
        while self._suspended_commands:
            process = self._suspended_commands.pop()
            process.send_signal(signal.SIGCONT)
            self.finish_command(process)

    def _wait_for_trigger(self, process, fault):
        """Returns False if the command ends first. Otherwise the command is stopped."""
        wait_until(
            lambda: process.poll() is not None or faults.is_stopped(process),
            f"the command reaches {fault.trigger}",
            timeout=COMMAND_TIMEOUT,
            interval=0.01,
        )
        if process.poll() is None and fault.trigger == "write" and process.fields["arguments"][0] != "undo":
            self.record_query("audit", moment="before a write")
        if fault.delay:
            process.send_signal(signal.SIGCONT)
            time.sleep(fault.delay)
            process.send_signal(signal.SIGSTOP)
        return process.poll() is None

    def _apply_fault(self, process, kind):
        if kind == "suspend":
            self._suspended_commands.append(process)
            return
        if kind in ("kill", "kill-all"):
            process.kill()
            for agent in self.agents if kind == "kill-all" else []:
                agent.restart_process()
        elif kind == "interrupt":
            process.send_signal(signal.SIGINT)
        elif kind == "cut-off":
            faults.inject_fault(self._cluster, kind, process.pid)
            process.send_signal(signal.SIGCONT)
        time.sleep(FAULT_SECONDS.get(kind, 0))
        if kind == "cut-off":
            faults.lift_fault(self._cluster, kind, process.pid)
        process.send_signal(signal.SIGCONT)

    def wait_for_takeover(self):
        def read_final_status():
            status = self.read_status()
            return status and status["state"] != "running" and status

        status = wait_until(read_final_status, "the agents finish", timeout=COMMAND_TIMEOUT, interval=1)
        self._log.add_event(
            "takeover", **{name: status[name] for name in ("state", "outcome", "coordinator_host")}
        )
