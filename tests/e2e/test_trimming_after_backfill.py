"""Snapshot trimming is no write of another program in a PG whose version is below that of an object.

A backfilled replica keeps its earlier version, and a merged PG that of the merge target.
"""

import pytest

from harness.objects import format_object_name
from harness.pgs import query_pg, stop_osd
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_backfill import CONF
from test_snapshot_evidence import has_queued_removal
from test_trimming_after_pg_merge import count_clones, get_pg, merge_pgs

FILE_COUNT = 16


def wait_until_primary(cluster, object_name, osd):
    pg_id = get_pg(cluster, object_name)

    def is_primary():
        pg = query_pg(cluster, pg_id)
        return pg["state"] == "active+clean" and pg["acting"][0] == osd

    wait_until(is_primary, f"osd.{osd} is the primary of the clean PG", interval=0.5)


@pytest.mark.parametrize("history", ["backfilled", "merged", "control"])
def test_trimming_does_not_make_the_plan_stale(start_cluster, history):
    conf = {**CONF, "mgr_stats_period": 1, "mgr_tick_period": 1}
    cluster = start_cluster(osds=2, replicas=2, pgs=2, manager=history == "merged", conf=conf)
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    names = {}
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for index in range(FILE_COUNT):
            client.write_file(f"/project/{index}", b"old")
            names[f"/project/{index}"] = format_object_name(client.get_inode(f"/project/{index}"))
    cluster.flush_journals()
    path, name = next(item for item in names.items() if get_pg(cluster, item[1]).endswith(".1"))
    primary = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["acting_primary"]
    if history == "backfilled":
        stop_osd(cluster, primary)
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/daily", 0o755)
        # These writes trim the PG log, and raise the object's version above that of the other PG.
        for _ in range(100):
            client.write_file(path, b"new")
            client.sync_fs()
        client.rmdir("/project/.snap/daily")
        expected = client.snapshot_tree()
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    if history == "backfilled":
        cluster.start_daemons(f"osd.{primary}")
        wait_until_primary(cluster, name, primary)
    elif history == "merged":
        merge_pgs(cluster)
    assert count_clones(cluster, name) == 1
    cluster.run_nsrebuild("plan")
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: count_clones(cluster, name) == 0, "the clone is trimmed")
    # The objects of a PG are compared once its primary has restarted.
    cluster.stop_daemons("osd")
    cluster.start_daemons("osd")

    cluster.run_nsrebuild("publish", "--yes")

    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
