"""A corrupt record of a replaced job must not keep the finished job's findings from being shown."""

import pytest

from harness.golden import STATE_POOL
from test_corrupt_control_record import corrupt_state
from test_report_of_replaced_job import read_report, requires_fuse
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
    assert "/home/file" in [row[0] for row in read_report(cluster)["lost_attributes"]["rows"]]


@requires_fuse
@pytest.mark.parametrize("fault", ["record", "control"])
def test_finished_job_is_deleted(cluster, fault):
    finish_and_corrupt_predecessor(cluster, fault)

    cluster.run_nsrebuild("cleanup", "--discard-audit-log")

    assert not cluster.list_objects(STATE_POOL, "fs1.job2")
