"""`verify` has no result if a job has written during the check, whichever job is the latest afterwards."""

import pytest

from harness import damage, faults
from harness.golden import STATE_POOL
from harness.objects import read_omap
from harness.process import wait_until


def plan_repair_of_lost_dirfrag(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")


@pytest.mark.parametrize("rollback", [("plan", "--restart"), ("undo",)], ids=["restart", "control"])
def test_repair_that_was_rolled_back_is_not_confirmed(cluster, rollback):
    plan_repair_of_lost_dirfrag(cluster)
    command = faults.start_until_logged(cluster, "phase verify:", "verify")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    faults.start_agent(cluster, "host0")
    pool = cluster.open_pool(STATE_POOL, "fs1.verify")
    wait_until(
        lambda: any(key.startswith("outcome.") for key in read_omap(pool, "job")),
        "the agent has finished the verification",
    )
    cluster.run_nsrebuild(*rollback)
    faults.resume_until_exit(command, faults.EXIT_REFUSED)


@pytest.mark.parametrize("options", [("--state-pool", "spare"), ()], ids=["other-pool", "control"])
def test_damage_that_was_repaired_is_not_reported(cluster, options):
    plan_repair_of_lost_dirfrag(cluster)
    command = faults.start_until_logged(cluster, "phase verify:", "verify", *options)
    cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    faults.resume_until_exit(command, faults.EXIT_REFUSED)


def test_replacement_of_a_job_without_writes_leaves_the_result(cluster):
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("plan", "--restart")
    command = faults.start_until_logged(cluster, "phase verify:", "verify")
    cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("cleanup", "--job", "1", "--discard-audit-log")
    faults.resume_until_exit(command)
