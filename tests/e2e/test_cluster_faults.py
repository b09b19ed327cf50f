"""Unfound objects, lost PGs, full OSDs, and the flags and errors of newer Ceph releases."""

import os
import re

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.objects import format_object_name
from harness.pgs import mark_unfound_lost, stop_osd
from harness.process import get_ceph_major_version, wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal


def create_damaged_filesystem(cluster):
    """Returns the tree before the damage."""
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"data")
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/directory"].inode)
    return tree


def wait_until_logged(command, text):
    def is_logged():
        assert command.poll() is None, command.log_path.read_text()
        return text in command.log_path.read_text()

    wait_until(is_logged, f"the command logs {text!r}", interval=0.2)


def start_with_one_rados_client(cluster):
    """The number of librados clients, each with its own connections, follows the number of CPUs."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[:7])
    try:
        return cluster.start_nsrebuild("recover", "--yes", *faults.WORKER_OPTIONS)
    finally:
        os.sched_setaffinity(0, cpus)


def test_job_continues_after_an_unfound_object_is_reverted(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=2, conf={"osd_pool_default_min_size": 1})
    expected = create_damaged_filesystem(cluster)
    name = format_object_name(expected["/directory/file"].inode)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"]
    # OSD 0 learns of a write that only OSD 1 has.
    stop_osd(cluster, 0)
    cluster.open_pool(cluster.data_pool).set_xattr(name, "tag", b"value")
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons("osd.0")
    stop_osd(cluster, 1)
    cluster.run_monitor_command("osd lost", id=1, yes_i_really_mean_it=True)
    cluster.run_monitor_command("osd unset", key="norecover")

    command = start_with_one_rados_client(cluster)
    wait_until_logged(command, f"cannot read object {name}")
    mark_unfound_lost(cluster, pg_id, "revert")
    assert f"PG {pg_id} (acting OSDs [0]) did not answer" in faults.resume_until_exit(command)
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_preflight_waits_for_a_pg_that_is_down_although_its_osd_is_up(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=2, conf={"osd_pool_default_min_size": 1})
    stop_osd(cluster, 0)
    expected = create_damaged_filesystem(cluster)
    stop_osd(cluster, 1)
    cluster.start_daemons("osd.0")
    command = cluster.start_nsrebuild("recover", "--yes", *faults.WORKER_OPTIONS)
    wait_until_logged(command, "the scan will wait: ")
    assert "(acting OSDs [0]) did not answer" in command.log_path.read_text()
    wait_until_logged(command, "waiting: ")
    cluster.start_daemons("osd.1")
    faults.resume_until_exit(command)
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_full_osd_at_the_preflight_pauses_the_command(start_cluster):
    cluster = start_cluster(manager=True, conf={"mgr_stats_period": 1, "mgr_tick_period": 1})
    expected = create_damaged_filesystem(cluster)

    def set_full_ratio(ratio):
        for threshold in ("nearfull", "backfillfull", "full"):
            cluster.run_monitor_command(f"osd set-{threshold}-ratio", ratio=ratio)

        def has_taken_effect():
            is_full = "full" in cluster.run_monitor_command("osd dump")["pools"][0]["flags_names"].split(",")
            has_space = any(pool["stats"]["max_avail"] for pool in cluster.run_monitor_command("df")["pools"])
            return is_full == (ratio < 0.5) and has_space != is_full

        wait_until(has_taken_effect, f"the ratio {ratio} takes effect")

    set_full_ratio(0.00001)
    log = cluster.recover_filesystem(expected_code=faults.EXIT_PAUSED).stderr
    assert "pool is full" in log and "an OSD is full" in log and "without ceph-mgr" not in log
    set_full_ratio(0.95)
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_key_without_an_osd_capability_is_refused(start_cluster):
    cluster = start_cluster(cephx=True)
    cluster.fail_filesystem()
    keyring_path = cluster.directory / "limited.keyring"
    cluster.run_tool("ceph", "auth", "get-or-create", "client.limited", "mon", "allow *", "-o", keyring_path)
    key = ("--id", "limited", "--keyring", keyring_path)
    message = cluster.recover_filesystem(*key, expected_code=faults.EXIT_REFUSED).stderr
    assert "client.limited has no OSD capability" in message


@pytest.mark.skipif(get_ceph_major_version() < 18, reason="the flag is new in Ceph 18")
def test_refused_client_sessions_are_reported_with_the_remedy(cluster):
    expected = create_damaged_filesystem(cluster)
    cluster.run_tool("ceph", "fs", "set", cluster.filesystem_name, "refuse_client_session", "true")
    result = cluster.recover_filesystem()
    assert "refuse_client_session" in result.stderr
    cluster.run_tool(*re.search("`(ceph fs set .*)`", result.stdout)[1].split())
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


@pytest.mark.skipif(get_ceph_major_version() < 18, reason="the confirmation is new in Ceph 18")
def test_refusal_names_a_command_that_stops_an_unhealthy_filesystem(start_cluster):
    cluster = start_cluster(conf={"mds_cache_memory_limit": 1024, "mds_health_cache_threshold": 1})
    wait_until(
        lambda: "MDS_CACHE_OVERSIZED" in cluster.run_monitor_command("health")["checks"],
        "the MDS is unhealthy",
    )
    message = cluster.recover_filesystem(expected_code=faults.EXIT_REFUSED).stderr
    command = re.search("`(ceph fs fail .*)`", message)[1].split()
    assert cluster.run_tool(*command, expected_code=None).returncode != 0
    cluster.run_tool(*command, *re.findall(r"--yes-[\w-]+", message))
    cluster.run_nsrebuild("plan")
