"""A write of another program makes a plan stale even if the OSD changes that object twice afterwards."""

import pytest

from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.process import wait_until
from test_trimming_after_pg_merge import count_clones

OBJECT_SIZE = 4 << 20


def is_removal_queued(cluster, snap_id):
    queues = cluster.run_monitor_command("osd dump")["removed_snaps_queue"]
    intervals = [interval for queue in queues for interval in queue["snaps"]]
    return any(0 <= snap_id - interval["begin"] < interval["length"] for interval in intervals)


@pytest.mark.parametrize("clone_count", [2, 1], ids=["two-clones", "control"])
def test_data_appended_after_the_plan_is_readable(cluster, clone_count):
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"0one", offset=OBJECT_SIZE - 1)
        client.sync_fs()
        for index in range(clone_count):
            client.mkdir(f"/project/.snap/daily-{index}", 0o755)
            client.write_file("/project/file", b"old", offset=OBJECT_SIZE)
            client.sync_fs()
        for index in range(clone_count):
            snap_id = client.snap_info(f"/project/.snap/daily-{index}")["id"]
            client.rmdir(f"/project/.snap/daily-{index}")
        name = format_object_name(client.get_inode("/project/file"), 1)
    cluster.flush_journals()
    wait_until(lambda: is_removal_queued(cluster, snap_id), "the OSD map lists the last removal")
    cluster.fail_flushed_filesystem()
    assert count_clones(cluster, name) == clone_count
    cluster.run_nsrebuild("plan")
    cluster.open_pool(cluster.data_pool).append(name, b" and new")
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: count_clones(cluster, name) == 0, "each clone is trimmed")

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file("/project/file", OBJECT_SIZE) == b"old and new"


def test_last_object_that_is_removed_after_the_plan_is_named(cluster):
    """With snapshots, only its recorded version shows that the object was no whiteout."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.mkdir("/project/.snap/daily", 0o755)
        client.write_file("/project/file", b"0one", offset=OBJECT_SIZE - 1)
        name = format_object_name(client.get_inode("/project/file"), 1)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.open_pool(cluster.data_pool).remove_object(name)
    refusal = cluster.run_nsrebuild("publish", "--yes", expected_code=EXIT_REFUSED).stderr
    assert f"removed object {name}" in refusal
