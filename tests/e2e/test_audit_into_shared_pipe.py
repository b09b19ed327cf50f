"""`nsrebuild audit 2>&1 | PROGRAM` waits for a reader that is slower than the export, as `recover` does."""

import fcntl
import os
import struct
import subprocess
import termios

import pytest

from harness import faults
from harness.process import NSREBUILD, wait_until

PIPE_SIZE = 4096


def count_unread_bytes(pipe):
    return struct.unpack("i", fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))[0]


def is_waiting_or_ended(process):
    with open(f"/proc/{process.pid}/stat") as stat_file:
        return stat_file.read().rpartition(")")[2].split()[0] in ("S", "Z")


def is_blocked_in_pipe_write(process):
    with open(f"/proc/{process.pid}/wchan") as wchan_file:
        return "pipe_w" in wchan_file.read()


@pytest.mark.parametrize("stderr", [subprocess.STDOUT, subprocess.DEVNULL], ids=["shared", "control"])
def test_export_is_complete(cluster, stderr):
    cluster.fail_filesystem()
    faults.generate_damaged_filesystem(cluster, 2000)
    cluster.run_nsrebuild("plan")
    expected = cluster.run_nsrebuild("audit").stdout
    assert len(expected) > 4 * PIPE_SIZE

    command = [NSREBUILD, "audit", "--fs", cluster.filesystem_name]
    with subprocess.Popen(
        command, env=cluster.environment, stdout=subprocess.PIPE, stderr=stderr, text=True, pipesize=PIPE_SIZE
    ) as process:
        wait_until(
            lambda: count_unread_bytes(process.stdout) == PIPE_SIZE and is_waiting_or_ended(process),
            "the pipe is full",
        )
        output = process.communicate(timeout=60)[0]

    assert (process.returncode, len(output)) == (0, len(expected)), output[-200:]


def test_recover_waits_for_a_full_stderr_pipe(cluster):
    cluster.fail_filesystem()
    faults.generate_damaged_filesystem(cluster, 200)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, PIPE_SIZE))

    command = [NSREBUILD, "recover", "--yes", "--keep-offline", "--fs", cluster.filesystem_name]
    process = subprocess.Popen(
        command, env=cluster.environment, stdout=subprocess.DEVNULL, stderr=write_descriptor
    )
    with process, open(read_descriptor) as reader:
        with open(write_descriptor, "w"):
            wait_until(
                lambda: process.poll() is not None or is_blocked_in_pipe_write(process),
                "recover writes to the full pipe",
            )
            is_blocking = os.get_blocking(write_descriptor)
        output = reader.read().strip()

    assert (process.returncode, is_blocking) == (0, True), output
    assert "Job 1 of filesystem" in output
