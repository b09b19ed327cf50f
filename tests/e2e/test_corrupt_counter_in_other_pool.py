"""A corrupt job counter must not hide a half-published job from a command that names another state pool."""

import pytest

from harness import faults
from harness.cluster import Cluster
from harness.interrupted_jobs import commit_source_alone, create_lost_renames
from harness.tree import assert_trees_equal
from test_corrupt_control_record import corrupt_state


@pytest.mark.parametrize("fault", ["counter", "control"])
def test_inodes_in_transit_keep_their_attributes(cluster, fault):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, expected)
    corrupt_state(cluster, fault)

    options = ("--restart", "--ambiguous-clients=ignore")
    result = cluster.recover_filesystem(*options, "--state-pool", "spare", expected_code=None)
    if result.returncode != 0:
        assert result.returncode == faults.EXIT_REFUSED, result.stderr
        cluster.recover_filesystem(*options)

    assert_trees_equal(cluster.snapshot_tree(), expected)
