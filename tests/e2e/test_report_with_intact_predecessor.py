"""A corrupt record of one replaced job must not hide the findings of a later, intact one."""

import pytest

from harness.mount import Mount
from harness.report import list_reported_paths
from test_corrupt_control_record import corrupt_state
from test_report_of_replaced_job import requires_fuse
from test_unpublished_findings import lose_private_dentry, publish_urgent_subtree


@requires_fuse
@pytest.mark.parametrize("fault", ["record", "control"])
def test_findings_of_the_intact_job_are_shown(cluster, fault):
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True)
    cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/home")
    with Mount(cluster, "--read-write") as mount:
        (mount / "urgent/second_file").touch()
    cluster.recover_filesystem("--restart")

    corrupt_state(cluster, fault)

    assert "attributes-lost" in cluster.run_nsrebuild("explain", "/home/file").stdout
    assert "/home/file" in list_reported_paths(cluster, "attributes-lost")
