"""A client's first read checks its pool permissions, which creates object 0 of a sparse file."""

import os
import time

import pytest

from harness.findings import list_path_findings
from harness.process import wait_until

EXPLICIT_MTIME = 1_000_000_000
OBJECT_SIZE = 4 << 20


@pytest.mark.parametrize("data_offset", [OBJECT_SIZE, 0], ids=["sparse", "control"])
def test_read_keeps_the_mtime_of_an_open_file_or_is_reported(cluster, data_offset):
    with cluster.mount_client() as client:
        client.write_file("/other", b"data")  # Receives this client's permission check.
        client.write_file("/image", b"data", data_offset)
        client.utime("/image", (EXPLICIT_MTIME, EXPLICIT_MTIME))
    read_time = time.time() + 2
    wait_until(lambda: time.time() > read_time, "the clock exceeds the rounded ctime")
    client = cluster.mount_client()
    descriptor = client.open("/image", os.O_RDWR)
    assert client.read(descriptor, data_offset, 4) == b"data"
    client.mkdir("/directory", 0o755)  # With sync_fs, this makes the journal durable.
    client.sync_fs()
    assert client.lstat("/image").st_mtime.timestamp() == EXPLICIT_MTIME
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    # The mtime stays if the MDS has written the backtrace before the crash.
    if cluster.snapshot_tree()["/image"].mtime.timestamp() != EXPLICIT_MTIME:
        assert data_offset > 0
        detail = list_path_findings(cluster, "/image")["mtime-uncertain"]["detail"]
        assert detail == f"if only a read has created its empty object 0, its mtime was {EXPLICIT_MTIME}"
