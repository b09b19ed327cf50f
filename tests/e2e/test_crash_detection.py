"""The harness must notice a crash that no assertion of the test covers."""

import os
import signal
import subprocess

from harness.crashes import list_crashed_processes, list_logged_crashes
from harness.process import wait_until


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
