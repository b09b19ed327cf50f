"""A write of another program makes a plan stale even in a backfilled PG that trims the object's clone."""

import pytest

from harness.objects import format_object_name
from harness.process import wait_until
from test_backfill import CONF
from test_snapshot_evidence import has_queued_removal
from test_trimming_after_pg_merge import count_clones
from test_write_after_merge_and_backfill import OBJECT_SIZE, backfill_pg


@pytest.mark.parametrize("is_backfilled", [True, False], ids=["backfilled", "control"])
def test_data_appended_after_the_plan_is_readable(start_cluster, is_backfilled):
    cluster = start_cluster(osds=2, pgs=1, conf=CONF)
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"0one", offset=OBJECT_SIZE - 1)
        client.sync_fs()
        client.mkdir("/project/.snap/daily", 0o755)
        # These writes trim the PG log.
        for _ in range(50):
            client.write_file("/project/file", b"old", offset=OBJECT_SIZE)
            client.sync_fs()
        client.rmdir("/project/.snap/daily")
        name = format_object_name(client.get_inode("/project/file"), 1)
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    if is_backfilled:
        backfill_pg(cluster, name)
    assert count_clones(cluster, name) == 1
    cluster.run_nsrebuild("plan")
    cluster.open_pool(cluster.data_pool).append(name, b" and new")
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: count_clones(cluster, name) == 0, "the clone is trimmed")

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file("/project/file", OBJECT_SIZE) == b"old and new"
