"""An agent must not serve the job of another filesystem whose former id its own filesystem has."""

import pytest

from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames
from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_job_of_other_filesystem import STATE_POOL_OPTION


@pytest.mark.parametrize("filesystem_id", [1, 2], ids=["reused-id", "control"])
def test_recovery_ignores_the_agent_of_another_filesystem(cluster, filesystem_id):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan", *STATE_POOL_OPTION)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/source", *STATE_POOL_OPTION)
    cluster.run_monitor_command("fs rm", fs_name="cephfs", yes_i_really_mean_it=True)
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    for name, new_id in (("other", filesystem_id), ("cephfs", 3)):
        pools = {"metadata": f"{name}_metadata", "data": f"{name}_data"}
        cluster.run_monitor_command("fs new", fs_name=name, fscid=new_id, force=True, recover=True, **pools)
    cluster.filesystem_name = "other"
    agent = cluster.start_nsrebuild("agent", *STATE_POOL_OPTION)
    wait_until(lambda: "is ready for jobs" in agent.log_path.read_text(), "the agent is ready")
    cluster.filesystem_name = "cephfs"

    cluster.recover_filesystem("--ambiguous-clients=ignore", *STATE_POOL_OPTION)

    assert_trees_equal(cluster.snapshot_tree(), expected)
