"""Faults at exact points of a job, through tests/e2e/fault_shim."""

import hashlib
import os
import signal
from pathlib import Path

from harness.process import BUILD_DIRECTORY, suspend_process, wait_until

SHIM_ENVIRONMENT = {"LD_PRELOAD": str(BUILD_DIRECTORY / "libfault_shim.so")}
EXIT_FAILURE = 1
EXIT_REFUSED = 3
EXIT_PAUSED = 5
WORKER_OPTIONS = ("--threads", 2)

# A debug log line of the coordinator in each phase.
PHASE_LOG_LINES = {
    "fence": "phase fence:",
    "scan": "phase scan:",
    "resolve": "phase resolve:",
    "connect": "phase connect:",
    "plan": "phase plan:",
    "publish": "stage write_objects accepts",
    "reopen": "phase reopen:",
}
# A worker logs this after its last check and before it sends a batch of writes.
WRITE_LOG_LINE = "objects of the filesystem"


def get_cut_off_path(cluster, pid):
    return cluster.directory / "run" / str(pid)


def enable_shim(cluster):
    """Applies to the programs and daemons that start afterwards."""
    cluster.environment.update(SHIM_ENVIRONMENT, FAULT_CUT_OFF_DIRECTORY=str(cluster.directory / "run"))


def inject_fault(cluster, fault, pid):
    if fault == "cut-off":
        get_cut_off_path(cluster, pid).touch()
    elif fault == "pause":
        suspend_process(pid)
    else:
        assert fault == "kill", f"unknown fault {fault!r}"
        os.kill(pid, signal.SIGKILL)


def lift_fault(cluster, fault, pid):
    if fault == "cut-off":
        get_cut_off_path(cluster, pid).unlink()
    elif fault == "pause":
        os.kill(pid, signal.SIGCONT)


def is_stopped(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def start_until_logged(cluster, log_line, command, *arguments, **options):
    """Starts nsrebuild, and returns the process once it has stopped itself after logging `log_line`."""
    environment = {**SHIM_ENVIRONMENT, "FAULT_STOP_AT": log_line, "SPDLOG_LEVEL": "debug"}
    arguments = (*WORKER_OPTIONS, *arguments)
    process = cluster.start_nsrebuild(command, *arguments, environment=environment, **options)

    def has_logged():
        assert process.poll() is None, f"exited before logging {log_line!r}:\n{process.log_path.read_text()}"
        return is_stopped(process)

    wait_until(has_logged, f"{command} logs {log_line!r}", interval=0.01)
    return process


def start_agent(cluster, host):
    agent = cluster.start_nsrebuild("agent", "--host", host, *WORKER_OPTIONS)
    wait_until(lambda: "is ready" in agent.log_path.read_text(), f"the agent on {host} is ready")
    return agent


def resume_until_exit(process, expected_code=0):
    """Continues a process if it is stopped, and returns its output."""
    process.send_signal(signal.SIGCONT)
    code = process.wait(timeout=180)
    output = process.log_path.read_text()
    assert code == expected_code, f"exited with {code}, expected {expected_code}:\n{output[-4000:]}"
    return output


def wait_until_request_ends(cluster):
    """Returns the output of `status`."""

    def read_final_status():
        status = cluster.query_nsrebuild("status")
        return status["state"] != "running" and status

    return wait_until(read_final_status, "the request ends", timeout=180, interval=0.2)


def generate_damaged_filesystem(cluster, object_count):
    cluster.run_lab("generate", "--objects", object_count)
    cluster.run_lab("damage", "--lost-dirfrags", max(8, object_count // 5000), "--corrupt-dirfrags", 2)


def read_result(cluster, status=None):
    """Returns what must not depend on faults: the tree's digest, the record counts and the audit log."""
    status = status or cluster.query_nsrebuild("status")
    return {
        "digest": cluster.query_nsrebuild("verify", *WORKER_OPTIONS)["digest"],
        "scan": status["scan"],
        "plan": status["plan"],
        "audit_log": cluster.read_audit_log(),
    }


def hash_pool(cluster, pool):
    """Covers the data, xattrs, omap header and omap of every object."""
    path = cluster.directory / "export"
    cluster.run_tool("rados", "--pool", pool, "export", path)
    return hashlib.sha256(path.read_bytes()).hexdigest()
