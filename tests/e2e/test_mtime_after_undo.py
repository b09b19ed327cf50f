"""A job writes the backtrace of a new open file, and is rolled back. Nothing is damaged."""

import os
import time

import pytest

from harness.findings import assert_mtime_is_current_or_uncertain
from harness.objects import format_object_name
from harness.process import wait_until


def wait_for_later_second():
    """Returns a time in seconds that is later than each earlier write, and has passed."""
    start_time = int(time.time()) + 2
    wait_until(lambda: time.time() > start_time, "the clock exceeds each earlier mtime")
    return start_time


def crash_after_overwrite(cluster, stops_mds_first=False):
    """Returns the inode number of /table, and a lower bound on the time of its overwrite.

    With `stops_mds_first`, the client cannot send the new mtime to an MDS.
    """
    client = cluster.mount_client()
    client.write_file("/table", b"aaaa")
    descriptor = client.open("/table", os.O_RDWR)
    client.sync_fs()
    inode = client.lstat("/table").st_ino
    if stops_mds_first:
        cluster.stop_daemons("mds")
    start_time = wait_for_later_second()
    client.write(descriptor, b"bbbb", 0)
    client.fsync(descriptor, 1)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return inode, start_time


@pytest.mark.parametrize("history", ["undo", "restart", "two-restarts", "control"])
def test_synced_overwrite_advances_the_mtime(cluster, history):
    _, start_time = crash_after_overwrite(cluster)
    if history != "control":
        cluster.recover_filesystem("--keep-offline")
    if history == "two-restarts":
        cluster.recover_filesystem("--keep-offline", "--restart")
    if history == "undo":
        cluster.run_nsrebuild("undo")

    cluster.recover_filesystem("--restart")

    with cluster.mount_client() as reader:
        assert reader.read_file("/table") == b"bbbb"
        assert reader.lstat("/table").st_mtime.timestamp() >= start_time


def test_overwrite_is_reported_if_cleanup_has_deleted_its_writer(cluster):
    _, start_time = crash_after_overwrite(cluster)
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("undo")
    cluster.run_nsrebuild("cleanup", "--discard-audit-log")

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/table"].content == b"bbbb"
    assert_mtime_is_current_or_uncertain(cluster, "/table", start_time)


@pytest.mark.parametrize("runs_cleanup", [True, False], ids=["cleanup", "control"])
def test_overwrite_advances_the_mtime_after_an_undone_job(cluster, runs_cleanup):
    _, start_time = crash_after_overwrite(cluster, stops_mds_first=True)
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("undo")
    if runs_cleanup:
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        assert reader.read_file("/table") == b"bbbb"
        assert reader.lstat("/table").st_mtime.timestamp() >= start_time, "the mtime precedes the overwrite"


def test_write_of_a_tool_after_undo_does_not_advance_the_mtime(cluster):
    inode, _ = crash_after_overwrite(cluster)
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("undo")
    tool_time = wait_for_later_second()
    cluster.open_pool(cluster.data_pool).set_xattr(format_object_name(inode), "scan_ceiling", b"0")

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        assert reader.read_file("/table") == b"bbbb"
        assert reader.lstat("/table").st_mtime.timestamp() < tool_time
