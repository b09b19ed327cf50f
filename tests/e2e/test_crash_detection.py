"""The harness must notice a crash that no assertion of the test covers."""

import os
import signal
import subprocess

import pytest

from harness import faults
from harness.crashes import list_crashed_processes, list_logged_crashes
from harness.process import NSREBUILD, wait_until
from test_device_path import list_readers


def test_crashes_of_an_agent_and_of_an_osd_are_found(cluster, nsrebuild_processes):
    def list_crashed_logs():
        return [crash.partition(":")[0] for crash in list_logged_crashes(cluster.directory / "log", [])]

    cluster.start_agents(1)
    wait_until(
        lambda: "is ready" in (cluster.directory / "log/agent.0.log").read_text(), "the agent is ready"
    )
    assert list_crashed_logs() == []
    for name in ("agent.0", "osd.0"):
        cluster.expect_abort(name)
        os.kill(cluster.get_daemon_pid(name), signal.SIGABRT)
    wait_until(lambda: list_crashed_logs() == ["agent.0.log", "osd.0.log"], "both crashes are found")

    command_line = [cluster.program_path, "agent", "--fs", cluster.filesystem_name]
    with subprocess.Popen(command_line, env=cluster.environment, stderr=subprocess.DEVNULL) as process:
        process.send_signal(signal.SIGSEGV)
    (crash,) = list_crashed_processes(nsrebuild_processes)
    assert crash.endswith("died of SIGSEGV")
    nsrebuild_processes.clear()


def test_crash_under_a_shell_is_found(cluster):
    script = f"""
        {NSREBUILD} agent --fs {cluster.filesystem_name} 2>"$1" &
        until grep -qs 'is ready' "$1"; do sleep 0.1; done
        kill -SEGV $!
        wait
        cat "$1" >&2
    """
    with pytest.raises(AssertionError, match="a crash: "):
        cluster.run_tool("bash", "-c", script, "bash", cluster.directory / "output")


def test_crash_of_a_device_reader_is_found(start_cluster):
    cluster = start_cluster(device_access=True)
    faults.generate_damaged_filesystem(cluster, 2000)
    cluster.expect_abort("plan-0")
    command = faults.start_until_logged(cluster, "from the devices of osd.", "plan")
    (reader,) = wait_until(lambda: list_readers(command), "a reader runs")
    os.kill(reader, signal.SIGSEGV)
    faults.resume_until_exit(command)
    (crash,) = list_logged_crashes(cluster.directory / "log", [])
    assert crash.startswith("plan-0.log: a device reader has crashed")
