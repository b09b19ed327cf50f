"""A client's first read checks its pool permissions, which creates object 0 of a sparse file."""

import os
import time

import pytest

from harness.process import wait_until

EXPLICIT_MTIME = 1_000_000_000
OBJECT_SIZE = 4 << 20


@pytest.mark.parametrize("data_offset", [OBJECT_SIZE, 0], ids=["sparse", "control"])
def test_read_keeps_the_mtime_of_an_open_file(cluster, data_offset):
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
    expected_mtime = client.lstat("/image").st_mtime
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    codes = [record["code"] for record in cluster.read_audit_log() if record.get("path") == "/image"]
    with cluster.mount_client() as reader:
        assert reader.lstat("/image").st_mtime == expected_mtime, codes
