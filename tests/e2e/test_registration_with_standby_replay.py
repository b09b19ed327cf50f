"""The monitors of Ceph 16 can fail when a rank with a standby-replay daemon has stopped."""

import re

import pytest

from harness.faults import EXIT_REFUSED
from harness.tree import assert_trees_equal
from test_mds_map import crash_and_recreate_mds_map

RECOVERY_TIMEOUT = 90


@pytest.mark.parametrize("allow_standby_replay", ["true", "false"], ids=["standby-replay", "control"])
def test_monitor_survives_the_registration(start_cluster, allow_standby_replay):
    cluster = start_cluster(ranks=3, standbys=2)
    expected = crash_and_recreate_mds_map(cluster)
    cluster.run_monitor_command(
        "fs set", fs_name=cluster.filesystem_name, var="allow_standby_replay", val=allow_standby_replay
    )
    if allow_standby_replay == "true":
        message = cluster.recover_filesystem(timeout=RECOVERY_TIMEOUT, expected_code=EXIT_REFUSED).stderr
        cluster.run_tool(*re.search("`(ceph fs set [^`]*)`", message)[1].split())
    cluster.recover_filesystem(timeout=RECOVERY_TIMEOUT)
    assert_trees_equal(cluster.snapshot_tree(), expected)
