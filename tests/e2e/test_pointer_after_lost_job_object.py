"""`undo` and `cleanup` must keep the state pointer for a replaced job that has lost its job object."""

import pytest

from harness.cluster import Cluster
from harness.interrupted_jobs import commit_source_alone, create_lost_renames, write_through_mount
from harness.mount import is_fuse_accessible
from harness.tree import assert_trees_equal

STATE_POOL = "spare"


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize(
    "command",
    [("undo",), ("cleanup", "--discard-audit-log"), ("status",)],
    ids=["undo", "cleanup", "control"],
)
def test_evidence_is_read_after_the_successor_has_ended(cluster, command):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan", "--state-pool", STATE_POOL)
    commit_source_alone(cluster, expected, STATE_POOL)
    write_through_mount(cluster, expected)
    cluster.run_nsrebuild("plan", "--restart")
    cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")

    cluster.run_nsrebuild(*command, expected_code=None)

    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), expected)
