"""A write of another program makes a plan stale even if its PG has returned to the recorded primary."""

import itertools
import json

import pytest

from harness.pgs import query_pg
from harness.process import wait_until
from test_backfill import CONF
from test_trimming_after_pg_merge import get_pg, merge_pgs
from test_write_after_merge_and_backfill import (
    OBJECT_SIZE,
    backfill_pg,
    create_file_with_second_object_in_pg_1,
)


def backfill_pg_and_return(cluster, object_name):
    mapping = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=object_name)
    primary = mapping["acting_primary"]
    backfill_pg(cluster, object_name)

    def is_copy_deleted():
        output = cluster.run_daemon_command("tell", f"osd.{primary}", "status")
        return json.loads(output)["num_pgs"] == 0

    wait_until(is_copy_deleted, "the former primary has deleted its PGs", interval=0.5)
    cluster.run_monitor_command("osd in", ids=[str(primary)])

    def has_returned():
        pg = query_pg(cluster, mapping["pgid"])
        return pg["state"] == "active+clean" and pg["acting"] == [primary]

    wait_until(has_returned, "the PG is on its former primary", interval=0.5)


@pytest.mark.parametrize("move_pg", [backfill_pg_and_return, backfill_pg], ids=["returned", "control"])
def test_data_appended_after_the_plan_is_readable(start_cluster, move_pg):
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
    move_pg(cluster, name)
    pool.append(name, b" and new")

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file(path, OBJECT_SIZE) == b"old and new"
