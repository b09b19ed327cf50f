"""The primary lacks a data object, while the OSDs trim a removed snapshot."""

import pytest

from harness import damage, faults
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.process import wait_until
from harness.scan_paths import restrict_devices
from test_replica_copies import locate_object, restart_after_edits
from test_uncounted_replica import split_pgs

WHITEOUT_COUNT = 1000
# The OSD then trims about 20 whiteouts each second. The mClock queue would ignore the sleep.
CONF = {"osd_snap_trim_sleep": 0.05, "osd_pg_max_concurrent_snap_trims": 1, "osd_op_queue": "wpq"}


def delete_snapshotted_files(filesystem, file_count):
    paths = [f"/scratch/file{index}" for index in range(file_count)]
    filesystem.make_directories("/scratch")
    for path in paths:
        filesystem.write_file(path, b"data")
    filesystem.sync_fs()
    filesystem.mkdir("/scratch/.snap/hourly", 0o755)
    for path in paths:
        filesystem.unlink(path)


def create_untrimmed_whiteouts(cluster, count):
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.call_function(delete_snapshotted_files, count)
    cluster.wait_until_purged()
    with cluster.mount_client() as client:
        client.rmdir("/scratch/.snap/hourly")

    def has_pending_removal():
        cluster.flush_journals()
        return cluster.run_monitor_command("osd dump")["removed_snaps_queue"]

    wait_until(has_pending_removal, "the OSD map has the removed snapshot", interval=0.5)


def remove_object_from_primary(cluster):
    """The object is that of a file in a lost directory. Returns the replicas' OSDs."""
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", b"data")
        directory, file = client.get_inode("/lost"), client.get_inode("/lost/file")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    name = format_object_name(file)
    _, (primary, *replicas) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], pool=cluster.data_pool)
    return replicas


def test_file_that_only_the_primary_lacks_is_not_dropped(start_cluster):
    """The task falls back to librados, and is retried whenever a listed whiteout has been trimmed."""
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, device_access=True, conf=CONF)
    create_untrimmed_whiteouts(cluster, WHITEOUT_COUNT)
    remove_object_from_primary(cluster)
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: len(cluster.list_objects(cluster.data_pool)) < WHITEOUT_COUNT, "trimming begins")

    assert "the scan is incomplete" in cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("is_split", [False, True], ids=["scanned_replica", "scanned_primary"])
def test_whiteouts_that_are_trimmed_after_the_scan_hide_no_object(start_cluster, is_split):
    """As if the agent on the primary's host were dead. A split PG's replica is not scanned."""
    conf = {"osd_scrub_invalid_stats": "false"}
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, conf=conf)
    create_untrimmed_whiteouts(cluster, 12)
    if is_split:
        split_pgs(cluster, cluster.data_pool)
    replicas = remove_object_from_primary(cluster)
    options = restrict_devices(cluster, *replicas)
    command = faults.start_until_logged(cluster, "stage scan_journals accepts", "plan", *options)
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: not cluster.list_objects(cluster.data_pool), "the whiteouts are trimmed")
    output = faults.resume_until_exit(command, EXIT_REFUSED)
    assert ("has fewer objects than a replica" if is_split else "copies differ") in output
