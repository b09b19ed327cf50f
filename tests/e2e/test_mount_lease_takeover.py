"""A mount that takes the write lease must not act on what it read while another mount was writing."""

import contextlib
import errno
import os
import random
import time

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

VISIBILITY_DELAY = 2.5


@contextlib.contextmanager
def start_two_mounts(cluster):
    """Both start before the plan, so neither has the write lease until its first write."""
    with cluster.mount_client() as client:
        client.make_directories("/project/run")
        client.write_file("/project/log", b"initial\n")
    cluster.fail_flushed_filesystem()
    with Mount(cluster, "--read-write") as first, Mount(cluster, "--read-write") as second:
        cluster.run_nsrebuild("plan")
        wait_until(
            lambda: all("plan is committed." in mount.read_state() for mount in (first, second)),
            "both mounts have loaded the plan",
        )
        yield first, second


def append_bytes(path, data, directory_descriptor=None, flags=0):
    """Makes the calls of a shell's `>>`, and an fsync."""
    flags |= os.O_CREAT | os.O_WRONLY | os.O_APPEND
    descriptor = os.open(path, flags, 0o644, dir_fd=directory_descriptor)
    try:
        assert os.write(descriptor, data) == len(data)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@pytest.mark.parametrize(
    "delay, flags",
    [(0, 0), (0, os.O_DIRECT), (VISIBILITY_DELAY, 0)],
    ids=["cached-size", "direct", "control-expired-size"],
)
def test_append_after_a_takeover_keeps_the_previous_holders_append(cluster, delay, flags):
    # The kernel splits a direct write of this size into several requests.
    content = random.Random(0).randbytes(3 << 20) if flags else b"second mount\n"
    with start_two_mounts(cluster) as (first, second):
        append_bytes(first / "project/other", b"acquires the lease")
        descriptor = os.open(first / "project/log", os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"first mount\n")
        (second / "project/log").stat()
        os.fsync(descriptor)
        os.close(descriptor)
        first.kill_process()
        time.sleep(delay)
        append_bytes(second / "project/log", content, flags=flags)
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file("/project/log") == b"initial\nfirst mount\n" + content


@pytest.mark.parametrize("delay", [0, VISIBILITY_DELAY], ids=["cached-size", "control-expired-size"])
def test_rwf_append_after_a_takeover_keeps_the_previous_holders_append(cluster, delay):
    with start_two_mounts(cluster) as (first, second):
        descriptor = os.open(first / "project/log", os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"first mount\n")
        (second / "project/log").stat()
        os.close(descriptor)
        first.kill_process()
        time.sleep(delay)
        descriptor = os.open(second / "project/log", os.O_WRONLY)
        os.pwritev(descriptor, [b"second mount\n"], 0, os.RWF_APPEND)
        os.close(descriptor)
        assert (second / "project/log").read_bytes() == b"initial\nfirst mount\nsecond mount\n"


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "control-kept"])
def test_file_created_in_a_working_directory_after_a_takeover_has_a_path(cluster, is_removed):
    content = b"acknowledged result"
    with start_two_mounts(cluster) as (first, second):
        directory_descriptor = os.open(second / "project/run", os.O_RDONLY | os.O_DIRECTORY)
        append_bytes(first / "project/other", b"acquires the lease")
        if is_removed:
            (first / "project/run").rmdir()
        first.process.terminate()
        first.process.wait()
        time.sleep(VISIBILITY_DELAY)
        is_acknowledged = True
        try:
            append_bytes("result", content, directory_descriptor)
        except OSError as error:
            assert is_removed and error.errno in (errno.ENOENT, errno.ESTALE)
            is_acknowledged = False
        finally:
            os.close(directory_descriptor)
    cluster.recover_filesystem()

    contents = [entry.content for entry in cluster.snapshot_tree().values()]
    assert (content in contents) == is_acknowledged
