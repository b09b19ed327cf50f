"""Corrupt state in the default pool must not keep a job in another state pool from starting."""

import pytest

from harness.tree import DATA_FIELDS, assert_trees_equal
from test_corrupt_control_record import corrupt_state
from test_lost_state_objects import STATE_POOL, create_damaged_filesystem


@pytest.mark.parametrize("fault", ["record", "counter", "parameters", "control"])
def test_restart_in_another_state_pool(cluster, fault):
    expected = create_damaged_filesystem(cluster)
    cluster.run_nsrebuild("plan")
    if fault == "parameters":
        cluster.run_tool("rados", "-p", STATE_POOL, "-N", "fs1.job1", "setomapval", "job", fault, "corrupt")
    else:
        corrupt_state(cluster, fault)
    cluster.recover_filesystem("--restart", "--state-pool", "spare")
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
    assert cluster.query_nsrebuild("status")["phase"] == "finished"
