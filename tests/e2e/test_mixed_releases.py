"""This release's agents and refused commands leave a job of an earlier release usable by that release."""

import pytest

from harness import faults
from harness.process import wait_until
from test_refusals import create_damaged_filesystem
from test_upgrade import build_previous_release, run_previous_release


def assert_previous_release_publishes(cluster, expected):
    arguments = ("publish", "--fs", cluster.filesystem_name, "--yes")
    cluster.run_tool(build_previous_release(), *arguments, timeout=120)
    assert cluster.snapshot_tree().keys() == expected.keys()


def test_upgraded_agent_does_not_stop_the_previous_release(cluster):
    expected = create_damaged_filesystem(cluster)
    run_previous_release(cluster, "plan")
    agent = cluster.start_nsrebuild("agent", "--threads", 2, "--host", "upgraded")
    wait_until(lambda: "serving job 1" in agent.log_path.read_text(), "the agent has found job 1")
    assert_previous_release_publishes(cluster, expected)
    assert "the agent on upgraded gets no tasks" in agent.log_path.read_text()


@pytest.mark.parametrize(
    "arguments", [("plan",), ("recover", "--yes", "--keep-offline")], ids=["planned", "repaired"]
)
def test_refused_commands_leave_the_job_to_its_release(cluster, arguments):
    expected = create_damaged_filesystem(cluster)
    run_previous_release(cluster, *arguments)
    for command in (("preflight", "--threads", 1), ("plan",), ("recover", "--yes")):
        assert "--restart" in cluster.run_nsrebuild(*command, expected_code=faults.EXIT_REFUSED).stderr
    cluster.run_nsrebuild("preflight", "--threads", 1, "--restart")
    run_previous_release(cluster, "status")
    assert_previous_release_publishes(cluster, expected)
