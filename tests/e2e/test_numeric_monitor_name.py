"""The fence lists each monitor's sessions, also if a monitor's name is a number other than its rank."""

import pytest

from harness.checks import assert_usable
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_cluster_faults import create_damaged_filesystem
from test_stretch_cluster import add_monitor


@pytest.mark.parametrize("monitor_name", ["b", "1", "2"], ids=["control", "control-rank", "other-number"])
def test_recovery_with_numeric_monitor_name(start_cluster, request, monitor_name):
    """The monitors mon.0 and mon.2 remain of three once mon.1 is removed. Their ranks are 0 and 1."""
    cluster = start_cluster(cephx=True)
    add_monitor(cluster, request, monitor_name, 1)
    expected = create_damaged_filesystem(cluster)

    result = cluster.recover_filesystem(expected_code=None)

    assert result.returncode == 0, f"the monitor's name stops the recovery:\n{result.stderr[-400:]}"
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected, DATA_FIELDS)
