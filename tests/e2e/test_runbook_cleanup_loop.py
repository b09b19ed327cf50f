"""Repeating the first line of the runbook's last step deletes every job, also one without a plan."""

import pytest

from harness import faults
from harness.process import BUILD_DIRECTORY, run_program
from test_runbook import configure_keyrings, read_section, run_section


@pytest.mark.parametrize("has_plan", [False, True], ids=["interrupted-scan", "control-committed-plan"])
def test_repeated_line_deletes_a_replaced_job(start_cluster, has_plan):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    cluster.fail_flushed_filesystem()
    run_section(cluster, "Create the keys")
    if has_plan:
        cluster.run_nsrebuild("plan")
    else:
        faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan").kill()
    cluster.recover_filesystem("--restart")

    environment = {**cluster.environment, "FS": "cephfs"}
    environment["PATH"] = f"{BUILD_DIRECTORY}:{environment['PATH']}"
    line = read_section("Clean up").split("\n")[0]
    results = [run_program("bash", "-c", line, env=environment, cwd=cluster.directory) for _ in range(2)]
    assert "No job of this filesystem remains" in results[-1].stdout
