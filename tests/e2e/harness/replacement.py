"""Ends a job whose writes must stay, either by resuming it or by replacing it."""

import pytest

from harness import faults
from harness.mount import Mount

FIRST_PASS_LOG_LINE = "stage first_pass.write_objects accepts"

# The resumed job is the control.
resumed_and_replaced = pytest.mark.parametrize("options", [(), ("--restart",)], ids=["resumed", "replaced"])


def write_through_mount(cluster, path):
    """The write prevents the rollback of the job."""
    with Mount(cluster, "--read-write") as mount:
        (mount / path).write_bytes(b"new")


def kill_publisher_after_first_pass(cluster):
    process = faults.start_until_logged(cluster, FIRST_PASS_LOG_LINE, "publish", "--yes")
    process.kill()
    process.wait()
