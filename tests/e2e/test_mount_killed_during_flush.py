"""A mount is killed after a flush has stored its data, and before it has stored the inode."""

import concurrent.futures
import contextlib
import os
from unittest import mock

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_append_after_truncate_size import assert_append_is_readable

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

PATH = "/project/file"
CONTENT = b"a" * ((4 << 20) + 1000)
HOLE = bytes(1000)
OLD_MTIME = 10**9
STRIPE_UNIT = 65536


def write_extents(path, extents):
    with path.open("r+b", 0) as file:
        for offset, data in extents.items():
            assert os.pwrite(file.fileno(), data, offset) == len(data)


def interrupt_flush(cluster, inode, extents, is_killed):
    """Writes objects 0 and 1. Stops the mount before it clears object 1's digest, and kills or resumes it."""
    log_line = f"writing 1 {faults.WRITE_LOG_LINE}, starting with {inode:x}.00000001"
    environment = {**faults.SHIM_ENVIRONMENT, "FAULT_STOP_AT": log_line, "SPDLOG_LEVEL": "debug"}
    with mock.patch.dict(cluster.environment, environment):
        mount = Mount(cluster, "--read-write")
    with concurrent.futures.ThreadPoolExecutor() as executor, mount:
        writer = executor.submit(write_extents, mount / PATH, extents)
        wait_until(lambda: writer.done() or faults.is_stopped(mount.process), "the flush stops or ends")
        assert not writer.done(), f"the mount has not logged {log_line!r}"
        if is_killed:
            mount.kill_process()
            with contextlib.suppress(OSError):
                writer.result()
        else:
            faults.lift_fault(cluster, "pause", mount.process.pid)
            writer.result()


def overwrite_extended_file(cluster, data, is_killed):
    """Creates a file of CONTENT and HOLE, overwrites the end of CONTENT with `data`, and reopens."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / PATH).write_bytes(CONTENT)
        # Only a shortening leaves a truncate_size, for which a flush clears the digests.
        os.truncate(mount / PATH, len(CONTENT + 2 * HOLE))
        os.truncate(mount / PATH, len(CONTENT + HOLE))
        write_extents(mount / PATH, {0: CONTENT[:1]})  # It completes the truncation.
        os.utime(mount / PATH, (OLD_MTIME, OLD_MTIME))
        inode = (mount / PATH).stat().st_ino
    interrupt_flush(cluster, inode, {len(CONTENT) - len(data): data}, is_killed)
    cluster.recover_filesystem()


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "control"])
def test_client_append_leaves_the_file_readable(cluster, is_killed):
    """The write repeats the stored bytes, so the contents do not depend on its outcome."""
    overwrite_extended_file(cluster, CONTENT[-2000:], is_killed)

    assert_append_is_readable(cluster, PATH, CONTENT + HOLE)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "control"])
def test_overwrite_that_is_stored_changes_the_mtime(cluster, is_killed):
    overwrite_extended_file(cluster, b"b" * 2000, is_killed)

    with cluster.mount_client() as client:
        is_unchanged = client.read_file(PATH) == CONTENT + HOLE
        assert is_unchanged or client.lstat(PATH).st_mtime.timestamp() > OLD_MTIME


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "control"])
def test_interrupted_write_across_the_end_stores_a_prefix_and_its_mtime(cluster, is_killed):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        layout = f"stripe_unit={STRIPE_UNIT} stripe_count=2"
        client.setxattr("/project", "ceph.dir.layout", layout.encode(), 0)
        client.write_file(PATH, b"a" * STRIPE_UNIT + b"old")
        client.utime(PATH, (OLD_MTIME, OLD_MTIME))
        inode = client.get_inode(PATH)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    # The second extent only makes object 1 shorter than its share, which gives the mount its stopping point.
    interrupt_flush(cluster, inode, {STRIPE_UNIT: b"replaced", 2 * STRIPE_UNIT: b"c"}, is_killed)
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        expected = b"rep" if is_killed else b"replaced"
        assert client.read_file(PATH, 0, STRIPE_UNIT + len(b"replaced")) == b"a" * STRIPE_UNIT + expected
        assert client.lstat(PATH).st_mtime.timestamp() > OLD_MTIME
