"""A corrupt record of a replaced job must not keep the finished job's findings from being shown."""

import pytest

from harness.faults import EXIT_FAILURE
from harness.golden import STATE_POOL
from harness.report import list_reported_paths
from test_corrupt_control_record import corrupt_state
from test_report_of_replaced_job import requires_fuse
from test_unpublished_findings import lose_private_dentry, publish_urgent_subtree


def finish_and_corrupt_predecessor(cluster, fault):
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True)
    cluster.recover_filesystem("--restart")
    corrupt_state(cluster, fault)


@requires_fuse
@pytest.mark.parametrize("fault", ["record", "control"])
def test_findings_of_the_finished_job_are_shown(cluster, fault):
    finish_and_corrupt_predecessor(cluster, fault)

    assert "attributes-lost" in cluster.run_nsrebuild("explain", "/home/file").stdout
    assert "/home/file" in list_reported_paths(cluster, "attributes-lost")


@requires_fuse
@pytest.mark.parametrize("fault", ["record", "parameters", "control"])
def test_finished_job_is_deleted(cluster, fault):
    finish_and_corrupt_predecessor(cluster, fault)

    cluster.run_nsrebuild("cleanup", "--discard-audit-log")

    assert not cluster.list_objects(STATE_POOL, "fs1.job2")
    assert cluster.query_nsrebuild("cleanup", "--discard-audit-log")["remaining_jobs"] == []


@requires_fuse
def test_corrupt_predecessor_of_an_unfinished_job_is_not_deleted(cluster):
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True)
    cluster.run_nsrebuild("plan", "--restart")
    corrupt_state(cluster, "record")

    result = cluster.run_nsrebuild("cleanup", "--job=1", "--discard-audit-log", expected_code=EXIT_FAILURE)

    assert "--restart" in result.stderr
    assert "job" in cluster.list_objects(STATE_POOL, "fs1.job1")
