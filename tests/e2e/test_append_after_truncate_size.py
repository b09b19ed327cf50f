"""A client's append after reopening leaves the file readable.

An OSD resizes an object to `truncate_size` with the first write that has a new `truncate_seq`, and keeps the
object's CRC. If that write appends, the CRC is wrong, and a read of the whole object marks it as missing.
"""

import concurrent.futures
import os

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

CONTENT = b"a" * 1000
APPENDED = b"b" * 100


def assert_append_is_readable(cluster, path, content):
    with cluster.mount_client() as client:
        client.write_file(path, APPENDED, len(content))
        client.sync_fs()

    def list_crc_errors():
        lines = (cluster.directory / "log" / "osd.0.log").read_text(errors="replace").splitlines()
        return [line for line in lines if "full-object read crc" in line]

    # The OSD never answers a read that fails its CRC check.
    with concurrent.futures.ThreadPoolExecutor() as executor, cluster.mount_client() as reader:
        read = executor.submit(reader.read_file, path)
        wait_until(lambda: read.done() or list_crc_errors(), f"the read of {path} ends or fails")
        assert not list_crc_errors()
        assert read.result() == content + APPENDED


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_extended", [True, False], ids=["extended", "control"])
def test_append_to_a_file_that_the_mount_has_written(cluster, is_extended):
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    size = len(CONTENT) * (2 if is_extended else 1)
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/file").write_bytes(CONTENT)
        os.truncate(mount / "project/file", size)
    cluster.recover_filesystem()

    assert_append_is_readable(cluster, "/project/file", CONTENT.ljust(size, b"\0"))
