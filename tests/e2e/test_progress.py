"""The preflight, progress on a terminal and in a log, `status --watch`, and the metrics file."""

import json
import os
import re
import signal

import pexpect
import pyte
import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness import faults
from harness.process import NSREBUILD, run_program, wait_until

OBJECT_COUNT = 8000
# Makes the scan last for several reports of the coordinator.
SLOW_OPTIONS = ("--scan-path", "agent", "--max-ops", "1500", "--threads", "2")
TERMINAL_WIDTH = 60


@pytest.fixture
def damaged_cluster(start_cluster):
    """Each of its two OSDs is on a CRUSH host of its own: host0 and host1."""
    cluster = start_cluster(ranks=2, osds=2)
    for osd in range(2):
        cluster.run_monitor_command(
            "osd crush set", id=osd, weight=1.0, args=["root=default", f"host=host{osd}"]
        )
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)
    return cluster


def read_metrics(path):
    """Returns the samples of each metric."""
    return {family.name: family.samples for family in text_string_to_metric_families(path.read_text())}


def test_preflight_estimates_the_size_and_names_servers_without_an_agent(damaged_cluster):
    cluster = damaged_cluster
    agent = cluster.start_nsrebuild("agent", "--host", "host0", *SLOW_OPTIONS[2:])
    wait_until(lambda: "is ready" in agent.log_path.read_text(), "the agent is ready")
    log = cluster.run_nsrebuild("plan", *SLOW_OPTIONS).stderr
    estimate = float(re.search(r"([\d.]+)k in cephfs_data", log)[1]) * 1000
    assert estimate == pytest.approx(OBJECT_COUNT, rel=0.2)
    assert "unknown without ceph-mgr" in log and "with agents on all 2 storage servers" in log
    assert "none on 1 of 2 storage servers (host1)" in log
    assert "] scan: " in log and "] finished plan in " in log and "\033" not in log


def test_preflight_names_inactive_pgs(damaged_cluster):
    cluster = damaged_cluster
    cluster.stop_daemons("osd.1")
    wait_until(lambda: cluster.run_monitor_command("osd stat")["num_up_osds"] == 1, "the OSD is down")
    command = cluster.start_nsrebuild("plan")
    wait_until(lambda: "  time " in command.log_path.read_text(), "the preflight ends")
    assert re.search(r"are inactive, and the scan will wait for them: \d+\.\w+", command.log_path.read_text())
    assert "OSD_DOWN" in command.log_path.read_text()
    cluster.start_daemons("osd.1")
    faults.resume_until_exit(command)


def test_preflight_shows_the_available_space_with_a_manager(start_cluster):
    cluster = start_cluster(ranks=2, manager=True, conf={"mgr_stats_period": 1, "mgr_tick_period": 1})
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)
    wait_until(
        lambda: any(pool["stats"]["max_avail"] for pool in cluster.run_monitor_command("df")["pools"]),
        "the monitors have statistics",
    )
    assert re.search(r"needs about [\d.]+ MiB; [\d.]+ [GM]iB available", cluster.run_nsrebuild("plan").stderr)


def test_terminal_shows_one_display_and_keeps_no_trace_of_it(damaged_cluster):
    screen = pyte.Screen(TERMINAL_WIDTH, 300)
    stream = pyte.Stream(screen)
    terminal = pexpect.spawn(
        str(NSREBUILD),
        ["recover", "--fs", "cephfs", "--keep-offline", *SLOW_OPTIONS],
        env={**damaged_cluster.environment, "TERM": "xterm"},
        dimensions=(screen.lines, screen.columns),
        encoding="utf-8",
        timeout=120,
    )

    def read_until(pattern):
        terminal.expect(pattern)
        stream.feed(terminal.before + (terminal.after if pattern != pexpect.EOF else ""))
        return "\n".join(screen.display)

    for _ in range(4):
        assert read_until(r" elapsed").count(" elapsed") == 1
    assert "ETA" in read_until(r"ETA [^\033]*\033")
    read_until(r"\[y/N\] ")
    terminal.sendline("y")
    text = read_until(pexpect.EOF)
    assert terminal.wait() == 0
    assert "Preflight:" in text and "finished scan" in text and "is repaired" in text
    assert " elapsed" not in text and "of stage" not in text


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ([], "recover"),
        (["recovr"], "unknown command"),
        (["plan", "--fs=a", "--memory-limit=512"], "add a unit"),
    ],
)
def test_usage_error_says_what_to_type(arguments, expected_text):
    assert expected_text in run_program(NSREBUILD, *arguments, expected_code=2).stderr


def test_watch_and_metrics_follow_a_job_to_its_end(damaged_cluster):
    cluster = damaged_cluster
    command_path, watch_path = cluster.directory / "command.prom", cluster.directory / "watch.prom"
    text_watch = cluster.start_nsrebuild("status", "--watch", "--metrics-file", watch_path)
    wait_until(lambda: "waiting for a job" in text_watch.log_path.read_text(), "the watch starts")
    command = faults.start_until_logged(
        cluster, "] scan: ", "recover", "--yes", *SLOW_OPTIONS[:4], "--metrics-file", command_path
    )
    json_watch = cluster.start_nsrebuild("status", "--watch", "--format", "json")
    interrupted_watch = cluster.start_nsrebuild("status", "--watch")
    wait_until(lambda: "no report from the coordinator" in text_watch.log_path.read_text(), "the watch warns")
    assert read_metrics(watch_path)["nsrebuild_job_info"][0].labels["state"] == "running"
    interrupted_watch.send_signal(signal.SIGINT)
    faults.resume_until_exit(interrupted_watch)
    with watch_path.open() as replaced_file:
        faults.resume_until_exit(command)
        assert "of filesystem 'cephfs': finished" in faults.resume_until_exit(text_watch)
        assert not os.path.samestat(os.fstat(replaced_file.fileno()), watch_path.stat())

    documents = [json.loads(line) for line in faults.resume_until_exit(json_watch).splitlines()]
    assert (documents[0]["phase"], documents[-1]["phase"]) == ("planning", "finished")
    assert any(document["slowest_hosts"] for document in documents)
    for metrics in map(read_metrics, (command_path, watch_path)):
        assert metrics["nsrebuild_job_info"][0].labels["phase"] == "finished"
        assert metrics["nsrebuild_scanned_objects"][0].value == documents[-1]["scan"]["listed_object_count"]
        findings = {sample.labels["code"]: sample.value for sample in metrics["nsrebuild_findings"]}
        assert findings == documents[-1]["plan"]["findings"]
    assert not list(cluster.directory.glob("*.tmp"))

    result = cluster.run_nsrebuild(
        "status", "--metrics-file", cluster.directory / "absent/x", expected_code=1
    )
    assert "absent/x" in result.stderr
