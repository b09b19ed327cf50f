"""An open file changes in place. fdatasync does not send the new mtime to the MDS. Nothing is damaged."""

import os
import time

import pytest

from harness.findings import assert_mtime_is_current_or_uncertain, list_path_findings
from harness.process import wait_until
from test_erasure_coded_last_object import PUNCH_HOLE

EXPLICIT_MTIME = 1_000_000_000
OBJECT_SIZE = 4 << 20


@pytest.mark.parametrize("change", ["overwrite", "overwrite_and_rename", "trimmed_rename", "punch_hole"])
def test_synced_change_advances_the_mtime(cluster, change):
    client = cluster.mount_client()
    path = "/table"
    client.write_file(path, b"a" * (OBJECT_SIZE + 1))
    descriptor = client.open(path, os.O_RDWR)
    client.sync_fs()
    if change != "punch_hole":
        client.utime(path, (EXPLICIT_MTIME, EXPLICIT_MTIME))
        client.sync_fs()
    start_time = int(time.time()) + 2
    wait_until(lambda: time.time() > start_time, "the clock exceeds the mtime of each object")
    if change == "punch_hole":
        client.fallocate(descriptor, 0, OBJECT_SIZE, PUNCH_HOLE)
    else:
        client.write(descriptor, b"\0", 0)
    client.fsync(descriptor, 1)
    if change.endswith("rename"):
        client.rename(path, "/renamed")
        path = "/renamed"
    if change == "trimmed_rename":
        cluster.flush_journals()
    assert client.lstat(path).st_mtime.timestamp() >= start_time
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        assert reader.read_file(path, 0, 1) == b"\0"
        mtime = reader.lstat(path).st_mtime.timestamp()
    if change == "trimmed_rename":
        # No surviving record shows whether the write or utime came first.
        assert_mtime_is_current_or_uncertain(cluster, path, start_time)
    else:
        assert mtime >= start_time, list(list_path_findings(cluster, path))
