"""A lost job or control object must not hide a half-published job from a command in another state pool."""

import pytest

from harness import faults
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interrupted_jobs import commit_source_alone, create_lost_renames
from harness.tree import assert_trees_equal


@pytest.mark.parametrize("object_name", ["job", "recovery_control", pytest.param(None, id="control")])
def test_inodes_in_transit_keep_their_attributes(cluster, object_name):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, expected)
    if object_name:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object(object_name)

    options = ("--restart", "--ambiguous-clients=ignore")
    result = cluster.recover_filesystem(*options, "--state-pool", "spare", expected_code=None)
    if result.returncode != 0:
        assert result.returncode == faults.EXIT_REFUSED, result.stderr
        cluster.recover_filesystem(*options)

    assert_trees_equal(cluster.snapshot_tree(), expected)
