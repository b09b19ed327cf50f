"""`nsrebuild audit 2>&1 | PROGRAM` waits for a reader that is slower than the export."""

import fcntl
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
