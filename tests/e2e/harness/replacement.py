"""Ends a job whose writes must stay, either by resuming it or by replacing it."""

import re

import pytest
import rados

from harness import damage, faults, objects
from harness.golden import STATE_POOL
from harness.mount import Mount

FIRST_PASS_LOG_LINE = "stage first_pass.write_objects accepts"
LOST_STATE_PATTERNS = {"none": "", "recovery_control": "recovery_control", "runs": r"run\..*", "all": ".*"}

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


def kill_publisher_after_backtraces(cluster):
    """Leaves the state of a second pass that has written all backtraces and no dirfrag.

    Its writes have no order, so it runs to its end, and the metadata pool is then restored.
    """
    kill_publisher_after_first_pass(cluster)
    export_path = cluster.directory / "metadata.export"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", export_path)
    process = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes")
    process.kill()
    process.wait()
    damage.delete_objects(cluster, objects.list_dirfrags(cluster))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", export_path)


PUBLISHER_KILLS = {
    "first-pass": kill_publisher_after_first_pass,
    "backtraces": kill_publisher_after_backtraces,
}


def delete_job_state(cluster, lost_state):
    """`lost_state` is a key of LOST_STATE_PATTERNS."""
    for entry in list(cluster.open_pool(STATE_POOL, rados.LIBRADOS_ALL_NSPACES).list_objects()):
        if re.fullmatch(LOST_STATE_PATTERNS[lost_state], entry.key):
            cluster.open_pool(STATE_POOL, entry.nspace).remove_object(entry.key)
