"""A corrupt record of a replaced job must not keep the finished job's findings from being shown."""

import pytest

from test_corrupt_control_record import corrupt_state
from test_report_of_replaced_job import read_report, requires_fuse
from test_unpublished_findings import lose_private_dentry, publish_urgent_subtree


@requires_fuse
@pytest.mark.parametrize("fault", ["record", "control"])
def test_findings_of_the_finished_job_are_shown(cluster, fault):
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True)
    cluster.recover_filesystem("--restart")

    corrupt_state(cluster, fault)

    assert "attributes-lost" in cluster.run_nsrebuild("explain", "/home/file").stdout
    assert "/home/file" in [row[0] for row in read_report(cluster)["lost_attributes"]["rows"]]
