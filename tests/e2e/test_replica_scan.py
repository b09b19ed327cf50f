"""The hosts of the replicas scan the PGs of a host whose agent is dead, paused or slow."""

import pytest

from harness import damage, faults
from harness.devices import UNCOMPRESSED_CONF, restart_with_flipped_bit
from harness.objects import format_object_name
from harness.pgs import list_pg_ids, query_pg, wait_until_peered
from harness.process import wait_until
from harness.scan_paths import DEVICE_ENVIRONMENT, PlanResult, restrict_devices
from test_backfill_during_comparison import CONF as BACKFILL_CONF
from test_comparison_paths import read_last_comparison
from test_damaged_tables import write_files
from test_replica_copies import locate_object, repair_pg, restart_after_edits, write_garbage_file
from test_runbook import configure_keyrings
from test_scan_paths import build_damaged_tree
from test_unsafe_pools import SCRUB_CONF

HOST_CONF = {"crush_location": "root=default host=host$id"}
REPLICA_COUNTER = "replica_decoded_objects"


def start_agent(cluster, osd, *arguments):
    """It reads only the devices of `osd`. The cluster's other processes read none."""
    options = ("--host", f"host{osd}", "--osd-directory", cluster.directory / f"osd.{osd}", *arguments)
    agent = cluster.start_nsrebuild("agent", *faults.WORKER_OPTIONS, *options, environment=DEVICE_ENVIRONMENT)
    wait_until(lambda: "is ready" in agent.log_path.read_text(), f"the agent on host{osd} is ready")
    return agent


def read_stage(cluster, name):
    """Returns an empty dictionary until the stage has begun."""
    return next((stage for stage in cluster.query_nsrebuild("status")["stages"] if stage["name"] == name), {})


def read_content(cluster):
    """Returns PlanResult.content of the current job."""
    job = cluster.query_nsrebuild("status")
    del job["scan"]["osd_decoded_object_count"], job["scan"]["device_decoded_object_count"]
    return job["scan"], job["plan"], cluster.read_audit_log()


def lose_directory(cluster):
    """Returns the name of the first object of a file in the lost directory."""
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/lost": 400})
        directory, file = client.get_inode("/lost"), client.get_inode("/lost/sample-00200")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    return format_object_name(file)


def move_pgs(cluster, prefix):
    """Marks osd.2 in or out, and waits for the backfill."""
    cluster.run_monitor_command(prefix, ids=["2"])
    wait_until_peered(cluster)
    for pg_id in list_pg_ids(cluster):
        wait_until(lambda: query_pg(cluster, pg_id)["state"] == "active+clean", f"PG {pg_id} is clean")


def test_each_replica_and_shard_gives_the_primarys_plan(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, conf={"mds_bal_split_size": 100})
    build_damaged_tree(cluster)
    expected = PlanResult(cluster, "--scan-path", "agent").content
    assert expected[0]["object_counts"]["snapshot_whiteout"] > 0
    expected_report = cluster.query_nsrebuild("verify", "--scan-path", "agent", expected_code=None)
    replica_count = 0
    for osds in [(0,), (1,), (2,), (0, 1), (1, 2)]:
        options = restrict_devices(cluster, *osds)
        result = PlanResult(cluster, *options)
        result.assert_path_was_used("device", 0.7)
        assert result.content == expected
        replica_count += read_stage(cluster, "scan")["counters"].get(REPLICA_COUNTER, 0)
        assert cluster.query_nsrebuild("verify", *options, expected_code=None) == expected_report
    assert replica_count > 1.4 * expected[0]["listed_object_count"]


@pytest.mark.parametrize("fault", ["lost_object", "lost_backtrace", "corrupt_backtrace", "damaged_table"])
def test_bad_replica_of_a_data_object_does_not_change_the_plan(start_cluster, fault):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=UNCOMPRESSED_CONF)
    cluster.run_monitor_command("osd primary-affinity", id=1, weight=0.0)
    name = lose_directory(cluster)
    pg_id, (_, replica) = locate_object(cluster, name, cluster.data_pool)
    if fault == "damaged_table":
        backtrace = cluster.open_pool(cluster.data_pool).get_xattr(name, "parent")
        restart_with_flipped_bit(cluster, replica, pg_id, backtrace)
    else:
        edit = {
            "lost_object": ("remove",),
            "lost_backtrace": ("rm-attr", "_parent"),
            "corrupt_backtrace": ("set-attr", "_parent", write_garbage_file(cluster, 100)),
        }[fault]
        restart_after_edits(cluster, replica, [(name, *edit)], pool=cluster.data_pool)
    expected = PlanResult(cluster, "--scan-path", "agent").content

    result = PlanResult(cluster, *restrict_devices(cluster, replica))
    assert result.content == expected
    expected_reasons = {"lost_object": ["read_error"], "damaged_table": ["damaged_table"]}.get(fault, [])
    assert list(result.fallback_counts) == expected_reasons
    assert (result.device_fraction > 0.8) == (not expected_reasons)


def test_scanned_replica_with_another_valid_backtrace_is_refused_until_it_is_repaired(
    start_cluster, tmp_path
):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, cephx=True, conf=SCRUB_CONF)
    configure_keyrings(cluster)
    name = lose_directory(cluster)
    pg_id, (_, *replicas) = locate_object(cluster, name, cluster.data_pool)
    backtrace = cluster.open_pool(cluster.data_pool).get_xattr(name, "parent")
    (tmp_path / "parent").write_bytes(backtrace.replace(b"sample", b"simple"))
    edit = (name, "set-attr", "_parent", tmp_path / "parent")
    restart_after_edits(cluster, replicas[0], [edit], pool=cluster.data_pool)
    expected = PlanResult(cluster, "--scan-path", "agent").content

    options = restrict_devices(cluster, *replicas)
    refusal = cluster.run_nsrebuild("plan", "--restart", *options, expected_code=faults.EXIT_REFUSED).stderr
    assert f"Repair the PGs {pg_id};" in refusal
    cluster.run_nsrebuild("plan", "--restart", expected_code=faults.EXIT_REFUSED)
    cluster.environment["CEPH_ARGS"] = ""  # The OSD needs its `osd_data`.
    # As the runbook says, because `ceph pg repair` of Ceph 18 leaves a differing xattr.
    restart_after_edits(cluster, replicas[0], [(name, "remove")], pool=cluster.data_pool)
    repair_pg(cluster, pg_id, replicas[0])
    assert PlanResult(cluster, *restrict_devices(cluster, *replicas)).content == expected


@pytest.mark.parametrize("fault", ["kill", "pause", "slow"])
def test_replicas_hosts_take_the_pgs_of_a_failed_agent(start_cluster, fault):
    cluster = start_cluster(osds=3, replicas=2, pgs=32, conf=HOST_CONF, device_access=False)
    faults.generate_damaged_filesystem(cluster, 6000)
    expected = PlanResult(cluster, "--scan-path", "agent").content
    # At this rate, the agent needs more than a minute for its PGs.
    agents = [start_agent(cluster, 0, "--max-ops", 30), start_agent(cluster, 1), start_agent(cluster, 2)]
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["fence"], "plan", "--restart")
    for agent in agents:
        wait_until(lambda: "serving job 2 " in agent.log_path.read_text(), "an agent serves the job")
    faults.lift_fault(cluster, "pause", command.pid)
    wait_until(lambda: read_stage(cluster, "scan").get("completed_task_count"), "the scan has begun")
    if fault != "slow":
        faults.inject_fault(cluster, fault, agents[0].pid)
    wait_until(lambda: read_stage(cluster, "scan").get("is_complete"), "the scan ends", timeout=180)
    agents[0].kill()
    faults.resume_until_exit(command)
    assert read_content(cluster) == expected
    assert read_stage(cluster, "scan")["counters"][REPLICA_COUNTER] > 0


def test_replicas_are_compared_for_a_backfilled_primary_without_device_access(start_cluster):
    cluster = start_cluster(osds=3, replicas=2, conf=BACKFILL_CONF)
    move_pgs(cluster, "osd out")
    faults.generate_damaged_filesystem(cluster, 2000)
    options = restrict_devices(cluster, 0, 1)
    cluster.run_nsrebuild("plan", *options)
    move_pgs(cluster, "osd in")
    cluster.run_nsrebuild("plan", *options)
    stage = read_last_comparison(cluster)
    assert stage["written_records"] == 0 and stage["counters"][REPLICA_COUNTER] > 0

    names = cluster.list_objects(cluster.data_pool)
    name = next(name for name in names if locate_object(cluster, name, cluster.data_pool)[1][0] == 2)
    cluster.open_pool(cluster.data_pool).remove_object(name)
    refusal = cluster.run_nsrebuild("publish", "--yes", *options, expected_code=faults.EXIT_REFUSED).stderr
    assert f"has removed object {name}" in refusal
    assert read_last_comparison(cluster)["counters"][REPLICA_COUNTER] > 0
