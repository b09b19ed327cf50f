"""Named runs of nsrebuild-lab, whose shards finish those of failed processes."""

import contextlib
import json
import signal
import subprocess

import pytest

from harness.process import NSREBUILD_LAB, wait_until

SHARD_COUNT = 4
SEGMENTS_PER_SHARD = 16
GENERATE_ARGUMENTS = ("generate", "--objects", 8000, "--largest-directory", 2000, "--fragment-size", 100)
# Delays each reply of an OSD, so that the process is still working on its shard when the test signals it.
SLOW_CLIENT_ARGUMENTS = "--ms_inject_delay_type=osd --ms_inject_delay_probability=1 --ms_inject_delay_max=2"


@pytest.fixture
def start_shard(cluster):
    """Returns a function that starts one shard of the run "test". The processes end with the test."""
    with contextlib.ExitStack() as stack:

        def start_process(index, *arguments, is_slow=False):
            shard_arguments = ("--shard", index, "--shard-count", SHARD_COUNT, "--threads", 2)
            run_arguments = ("--run", "test", "--failure-timeout", 10, "--format", "json")
            process = subprocess.Popen(
                [NSREBUILD_LAB, *map(str, arguments + shard_arguments + run_arguments)],
                env={**cluster.environment, "CEPH_ARGS": SLOW_CLIENT_ARGUMENTS if is_slow else ""},
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start_process


def query_lab(cluster, *arguments, **options):
    return json.loads(cluster.run_lab(*arguments, "--format", "json", **options).stdout or "null")


def count_objects(cluster):
    return sum(len(cluster.list_objects(pool)) for pool in (cluster.metadata_pool, cluster.data_pool))


def wait_for_segments(cluster, segment_count):
    """Returns the first progress of the run that has at least `segment_count` finished segments."""

    def query_progress():
        progress = query_lab(cluster, "progress", "test", expected_code=None)
        return progress and progress["run"]["finished_segments"] >= segment_count and progress

    return wait_until(query_progress, f"{segment_count} segments are finished")


def wait_for_result(process, expected_code=0):
    output, errors = process.communicate(timeout=240)
    assert process.returncode == expected_code, errors
    return json.loads(output) if output else errors


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_generation_survives_a_failed_and_an_absent_shard(cluster, start_shard, signal_number):
    """Shard 0, which would store the parameters, never starts."""
    failed_process = start_shard(1, *GENERATE_ARGUMENTS, is_slow=True)
    wait_for_segments(cluster, 1)
    failed_process.send_signal(signal_number)
    results = [wait_for_result(process) for process in [start_shard(i, *GENERATE_ARGUMENTS) for i in (2, 3)]]
    assert results[0] == results[1]
    assert SEGMENTS_PER_SHARD < results[0]["run"]["adopted_segments"] < 2 * SEGMENTS_PER_SHARD
    assert results[0]["written_objects"] == count_objects(cluster)
    assert query_lab(cluster, "check")["files"] == results[0]["namespace"]["files"]

    if signal_number == signal.SIGSTOP:
        failed_process.send_signal(signal.SIGCONT)
        assert "blocklisted" in wait_for_result(failed_process, expected_code=1)
    assert "is complete" in wait_for_result(start_shard(2, *GENERATE_ARGUMENTS), expected_code=3)
    assert "another command" in wait_for_result(start_shard(0, "check"), expected_code=3)


def test_restarted_shard_resumes_its_record(cluster, start_shard):
    killed_process = start_shard(0, *GENERATE_ARGUMENTS, is_slow=True)
    wait_for_segments(cluster, 1)
    killed_process.kill()
    killed_process.wait()
    processes = [start_shard(index, *GENERATE_ARGUMENTS) for index in range(SHARD_COUNT)]
    result, *_ = [wait_for_result(process) for process in processes]
    assert result["written_objects"] == count_objects(cluster)
    assert result["run"]["adopted_segments"] == 0
    assert query_lab(cluster, "check")["files"] == result["namespace"]["files"]


def test_check_reports_progress_and_finds_the_violations_of_a_killed_shard(cluster, start_shard):
    namespace = query_lab(cluster, *GENERATE_ARGUMENTS)["namespace"]
    pool = cluster.open_pool(cluster.data_pool)
    first_objects = sorted(
        name for name in cluster.list_objects(cluster.data_pool) if name.endswith(".00000000")
    )
    for name in first_objects[::10]:
        pool.rm_xattr(name, "parent")

    killed_process = start_shard(0, "check", is_slow=True)
    progress = wait_for_segments(cluster, 1)
    killed_process.kill()
    assert progress["run"]["unfinished_shards"] == list(range(SHARD_COUNT))
    assert progress["violations"]["wrong_backtrace"] > 0
    assert "wrong_backtrace" in killed_process.communicate()[1]

    for process in [start_shard(index, "check") for index in range(1, SHARD_COUNT)]:
        result = wait_for_result(process, expected_code=4)
        assert result["violations"] == {"wrong_backtrace": len(first_objects[::10])}
        assert (result["files"], result["data_objects"]) == (namespace["files"], namespace["data_objects"])
        assert result["run"]["adopted_segments"] > 0
