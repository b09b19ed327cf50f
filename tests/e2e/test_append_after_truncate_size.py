"""A client's append after reopening leaves the file readable.

An OSD resizes an object to `truncate_size` with the first write that has a new `truncate_seq`, and keeps the
object's CRC. If that write appends, the CRC is wrong, and a read of the whole object marks it as missing.
"""

import concurrent.futures
import os

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_writes_after_rebuilt_size import recover_without_dirfrag

CONTENT = b"a" * 1000
APPENDED = b"b" * 100
STRIPE_UNIT = 65536
SET_SIZE = 8 << 20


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


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_append_to_a_client_file_that_the_mount_has_extended(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", CONTENT)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount, (mount / "project/file").open("ab", 0) as file:
        file.write(CONTENT)
        file.truncate(3 * len(CONTENT))
    cluster.recover_filesystem()

    assert_append_is_readable(cluster, "/project/file", 2 * CONTENT + bytes(len(CONTENT)))


@pytest.mark.parametrize("has_whiteout", [True, False], ids=["whiteout", "control"])
def test_append_to_a_striped_file_with_lost_attributes(cluster, has_whiteout):
    """Object 0 is shorter than its share of the size, and a whiteout makes the planner raise truncate_seq."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.stripe_unit", str(STRIPE_UNIT).encode(), 0)
        client.setxattr("/project", "ceph.dir.layout.stripe_count", b"2", 0)
        client.write_file("/project/file", CONTENT)
        client.write_file("/project/file", b"c" * STRIPE_UNIT, STRIPE_UNIT)
        if has_whiteout:
            client.write_file("/project/file", b"x" * SET_SIZE, SET_SIZE)
            client.sync_fs()
            client.mkdir("/project/.snap/daily", 0o755)
            descriptor = client.open("/project/file", os.O_WRONLY)
            client.fallocate(descriptor, SET_SIZE, SET_SIZE, 3)  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
            client.close(descriptor)
    recover_without_dirfrag(cluster)

    content = CONTENT.ljust(STRIPE_UNIT, b"\0") + b"c" * STRIPE_UNIT
    assert_append_is_readable(cluster, "/project/file", content)
