"""A write of another program makes a plan stale even if it returns its PG to the recorded version."""

import itertools

import pytest

from harness.objects import format_object_name
from harness.pgs import query_pg
from harness.process import wait_until
from test_backfill import CONF
from test_trimming_after_pg_merge import get_pg, merge_pgs

OBJECT_SIZE = 4 << 20


def create_file_with_second_object_in_pg_1(cluster):
    """Returns the path of the file and the name of that object."""
    with cluster.mount_client() as client:
        for index in itertools.count():
            path = f"/file{index}"
            client.write_file(path, b"0old", offset=OBJECT_SIZE - 1)
            name = format_object_name(client.get_inode(path), 1)
            if get_pg(cluster, name).endswith(".1"):
                return path, name


def backfill_pg(cluster, object_name):
    mapping = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=object_name)
    former_primary = mapping["acting_primary"]
    cluster.run_monitor_command("osd out", ids=[str(former_primary)])

    def is_backfilled():
        pg = query_pg(cluster, mapping["pgid"])
        return pg["state"] == "active+clean" and former_primary not in pg["acting"]

    wait_until(is_backfilled, "the PG is on the other OSD", interval=0.5)


@pytest.mark.parametrize("is_backfilled", [True, False], ids=["backfilled", "control"])
def test_data_appended_after_the_plan_is_readable(start_cluster, is_backfilled):
    conf = {**CONF, "mgr_stats_period": 1, "mgr_tick_period": 1}
    cluster = start_cluster(osds=2, pgs=2, manager=True, conf=conf)
    path, name = create_file_with_second_object_in_pg_1(cluster)
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)
    for _ in range(300):
        pool.write(name, b"old")
    # A merged PG continues the log that has the latest epoch, even if its version is the lower one.
    cluster.run_monitor_command("osd set", key="noout")
    cluster.connect_rados().wait_for_latest_osdmap()
    other_names = (f"other_application.{index}" for index in itertools.count())
    other_name = next(candidate for candidate in other_names if get_pg(cluster, candidate).endswith(".0"))
    for _ in range(50):
        pool.write_full(other_name, b"data")
    merge_pgs(cluster)
    # The object's version is then one below that of its PG.
    pool.write(name, b"old")
    pool.write_full(other_name, b"data")
    cluster.run_nsrebuild("plan")
    if is_backfilled:
        backfill_pg(cluster, name)
    pool.append(name, b" and new")

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file(path, OBJECT_SIZE) == b"old and new"
