"""Replacing, abandoning and deleting a job that is half done loses nothing."""

import json
import signal

import pytest

from harness import faults, golden, objects
from harness.checks import assert_usable
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interlock import remove_interlock
from harness.interrupted_jobs import create_lost_renames, describe_tree, publish_source, write_through_mount
from harness.mount import is_fuse_accessible
from harness.process import wait_until
from harness.tree import assert_trees_equal, select_subtree

requires_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.fixture
def tree(cluster):
    """The expected tree. Job 1 has a plan."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    return expected


def start_mds(cluster):
    remove_interlock(cluster)
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    cluster.wait_until_active()


def assert_cleanup_refused(cluster, *arguments):
    result = cluster.run_nsrebuild(
        "cleanup", "--discard-audit-log", *arguments, expected_code=faults.EXIT_REFUSED
    )
    assert "`nsrebuild recover --fs cephfs`" in result.stderr


def test_half_done_moves_and_later_client_writes_survive(cluster, tree):
    publish_source(cluster, tree)
    start_mds(cluster)
    with cluster.mount_client() as client:
        client.write_file("/healthy/later", b"written through the MDS")
        client.chown("/healthy/first", 7, 7)
        client.sync_fs()
        tree.update(client.snapshot_tree("/healthy"))
    cluster.fail_filesystem()
    cluster.skip_mds_logs()
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster), tree)


def test_half_done_moves_survive_the_loss_of_the_plan(cluster, tree):
    publish_source(cluster, tree)
    for name in cluster.list_objects(STATE_POOL, "fs1.job1"):
        if name.startswith("run."):
            cluster.open_pool(STATE_POOL, "fs1.job1").remove_object(name)
    cluster.recover_filesystem("--restart")
    assert_trees_equal(assert_usable(cluster), tree)


@requires_fuse
@pytest.mark.parametrize("phase", ["planning", "publishing", "reopening"])
def test_mount_operations_survive_two_restarts(cluster, tree, phase):
    if phase == "publishing":
        publish_source(cluster, tree)
    removed_inode = tree["/healthy/removed"].inode
    write_through_mount(cluster, tree)
    if phase == "reopening":
        faults.start_until_logged(cluster, "stage write_system_objects accepts", "publish", "--yes").kill()
    cluster.recover_filesystem("--restart", "--keep-offline")
    cluster.recover_filesystem("--restart")
    assert_trees_equal(cluster.snapshot_tree("/healthy"), select_subtree(tree, "/healthy"))
    cluster.wait_until_purged()
    assert not objects.list_inode_objects(cluster, cluster.data_pool, removed_inode)
    assert_trees_equal(assert_usable(cluster), tree)


@requires_fuse
@pytest.mark.parametrize("starts_mds", [False, True])
def test_mount_operations_survive_with_no_damage_left(cluster, tree, starts_mds):
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    write_through_mount(cluster, tree)
    if starts_mds:
        start_mds(cluster)
        cluster.fail_filesystem()
    cluster.recover_filesystem("--restart")
    actual = assert_usable(cluster)
    assert_trees_equal(actual, tree)
    assert actual["/healthy"].mtime >= actual["/healthy/reused"].mtime


def import_interrupted_job(cluster, version, state):
    """Returns the expected result of describe_tree."""
    directory = golden.extract_archive(cluster, f"format-{version}-interrupted") / state
    golden.import_state(cluster, directory)
    return json.loads((directory / "answers.json").read_text())


@pytest.mark.parametrize("state", ["publishing", "reopening", "rolling-back", "replaced"])
@pytest.mark.parametrize("version", [1, 2, 3, "3-released", "3-engine-2"])
def test_interrupted_job_of_an_earlier_format_is_replaced_without_loss(cluster, version, state):
    expected = import_interrupted_job(cluster, version, state)
    # In the other states, the operator has already asked for a new job, which has no usable plan.
    # A job of engine format 1 is not searched for the outside write that the import is, so it is not stale.
    has_plan = state in ("publishing", "reopening") or (
        state == "replaced" and version in (2, 3, "3-released")
    )
    cluster.recover_filesystem(*(["--restart"] if has_plan else []))
    assert describe_tree(assert_usable(cluster)) == expected


def test_agent_that_was_paused_in_a_write_serves_the_next_job(cluster, tree):
    environment = {**faults.SHIM_ENVIRONMENT, "FAULT_STOP_AT": faults.WRITE_LOG_LINE, "SPDLOG_LEVEL": "debug"}
    agent = cluster.start_nsrebuild("agent", *faults.WORKER_OPTIONS, environment=environment)
    faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes").kill()
    wait_until(lambda: faults.is_stopped(agent), "the agent begins a write")
    assert "interrupted during a write" in cluster.run_nsrebuild("plan", "--restart").stderr
    agent.send_signal(signal.SIGCONT)
    faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes").kill()

    def is_finished():
        assert agent.poll() is None, agent.log_path.read_text()[-1000:]
        return cluster.query_nsrebuild("status")["phase"] == "finished"

    wait_until(is_finished, "the agent finishes job 2", interval=0.2)
    assert_trees_equal(cluster.snapshot_tree(), tree)


def test_cleanup_refuses_during_a_rollback(cluster, tree):
    cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    faults.start_until_logged(
        cluster, "stage roll_back.plan_system_objects accepts", "plan", "--restart"
    ).kill()
    assert_cleanup_refused(cluster)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("cleanup", "--discard-audit-log", "--job", 1)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), tree)


def test_cleanup_refuses_while_a_later_job_needs_the_evidence(cluster, tree):
    publish_source(cluster, tree)
    start_mds(cluster)
    cluster.fail_filesystem()
    assert_cleanup_refused(cluster)
    cluster.run_nsrebuild("plan")
    assert_cleanup_refused(cluster, "--job", 1)
    cluster.recover_filesystem()
    cluster.run_nsrebuild("cleanup", "--discard-audit-log", "--job", 1)
    assert_trees_equal(cluster.snapshot_tree(), tree)


@pytest.mark.parametrize(
    "command", [("recover", "--yes"), ("cleanup",), ("status",)], ids=lambda value: value[0]
)
def test_any_command_finishes_an_interrupted_cleanup(start_cluster, command):
    cluster = start_cluster(cephx=True)
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.recover_filesystem("--restart")
    cluster.fail_filesystem()
    # The first key can only retire the job, and the second can only mark it as deleted.
    for prefix in ("recovery_control", "job"):
        key = cluster.create_key(prefix, "allow r", f"allow r, allow rw object_prefix {prefix}")
        assert (
            cluster.run_nsrebuild("cleanup", "--discard-audit-log", *key, expected_code=None).returncode != 0
        )
    assert any(name.startswith("run.") for name in cluster.list_objects(STATE_POOL, "fs1.job2"))
    result = cluster.query_nsrebuild(*command)
    expected = {
        "recover": {"job": 3},
        "cleanup": {"deleted_job": 2, "remaining_jobs": [1]},
        "status": {"job": 1},
    }
    assert result.items() >= expected[command[0]].items()
    assert not cluster.list_objects(STATE_POOL, "fs1.job2")


def test_undo_abandons_a_plan_and_prints_the_way_back_into_service(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"content")
        expected = client.snapshot_tree()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    output = cluster.run_nsrebuild("undo").stdout
    assert cluster.query_nsrebuild("status")["phase"] == "abandoned"
    cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED)
    for line in output.splitlines():
        if line.startswith("  ceph "):
            cluster.run_tool(*line.split())
    cluster.wait_until_active()
    assert_trees_equal(cluster.snapshot_tree(), expected)
