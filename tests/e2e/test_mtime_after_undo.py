"""A job writes the backtrace of a new open file, and is rolled back. Nothing is damaged."""

import os
import time

import pytest

from harness.process import wait_until


@pytest.mark.parametrize("history", ["undo", "restart", "control"])
def test_synced_overwrite_advances_the_mtime(cluster, history):
    client = cluster.mount_client()
    client.write_file("/table", b"aaaa")
    descriptor = client.open("/table", os.O_RDWR)
    client.sync_fs()
    start_time = int(time.time()) + 2
    wait_until(lambda: time.time() > start_time, "the clock exceeds the journaled mtime")
    client.write(descriptor, b"bbbb", 0)
    client.fsync(descriptor, 1)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if history != "control":
        cluster.recover_filesystem("--keep-offline")
    if history == "undo":
        cluster.run_nsrebuild("undo")

    cluster.recover_filesystem("--restart")

    with cluster.mount_client() as reader:
        assert reader.read_file("/table") == b"bbbb"
        assert reader.lstat("/table").st_mtime.timestamp() >= start_time
