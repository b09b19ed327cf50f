"""Snapshot trimming in a PG that has merged is no write of another program."""

import json

import pytest

from harness.objects import format_object_name
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_snapshot_evidence import has_queued_removal

FILE_COUNT = 16


def get_pg(cluster, name):
    return cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"]


def merge_pgs(cluster):
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="pgp_num_actual", val="1")
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="pg_num", val="1")
    wait_until(
        lambda: cluster.run_monitor_command("osd pool get", pool=cluster.data_pool, var="pg_num")["pg_num"]
        == 1,
        "the PGs are merged",
    )


def count_clones(cluster, name):
    result = cluster.run_tool("rados", "--pool", cluster.data_pool, "--format=json", "listsnaps", name)
    return len(json.loads(result.stdout)["clones"]) - 1


@pytest.mark.parametrize("history", ["merged", "merged-and-written", "control"])
def test_trimming_does_not_make_the_plan_stale(start_cluster, history):
    cluster = start_cluster(pgs=2, manager=True, conf={"mgr_stats_period": 1, "mgr_tick_period": 1})
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.make_directories("/project")
        paths = {}
        for index in range(FILE_COUNT):
            client.write_file(f"/project/{index}", b"old")
            name = format_object_name(client.get_inode(f"/project/{index}"))
            paths[int(get_pg(cluster, name)[-1])] = (f"/project/{index}", name)
        client.sync_fs()
        client.mkdir("/project/.snap/daily", 0o755)
        path, name = paths[1]
        # The object's version then exceeds that of the other PG.
        for _ in range(300):
            client.write_file(path, b"new")
            client.sync_fs()
        client.rmdir("/project/.snap/daily")
        expected = client.snapshot_tree()
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    # A merged PG continues the log that has the latest epoch, even if its version is the lower one.
    cluster.run_monitor_command("osd set", key="noout")
    cluster.connect_rados().wait_for_latest_osdmap()
    cluster.open_pool(cluster.data_pool).set_xattr(paths[0][1], "tag", b"value")
    if history != "control":
        merge_pgs(cluster)
    assert count_clones(cluster, name) == 1
    cluster.run_nsrebuild("plan")
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: count_clones(cluster, name) == 0, "the clone is trimmed")
    if history == "merged-and-written":
        cluster.open_pool(cluster.data_pool).write_full("other_application", b"data")
    # The objects of a PG are compared once its primary has restarted.
    cluster.stop_daemons("osd.0")
    cluster.start_daemons("osd.0")
    cluster.run_nsrebuild("publish", "--yes")
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
