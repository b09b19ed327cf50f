"""The commands that `undo` prints must start a healthy filesystem that was stopped with `down true`."""

import re

import pytest

from harness.faults import EXIT_REFUSED
from harness.process import NSREBUILD, wait_until
from harness.tree import assert_trees_equal
from test_clean_stop import CLEAN_STOP_CONF, create_tree, set_filesystem_option, take_filesystem_down


@pytest.mark.parametrize("has_blocked_start", [True, False], ids=["failed-rank", "control-stopped-rank"])
def test_advice_of_undo_returns_the_filesystem_to_service(start_cluster, has_blocked_start):
    cluster = start_cluster(conf=CLEAN_STOP_CONF)
    expected_tree = create_tree(cluster)
    take_filesystem_down(cluster)
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline")
    if has_blocked_start:
        # The reopening sends the same commands, so a kill before it releases the interlock has this result.
        set_filesystem_option(cluster, "down", "false")
        set_filesystem_option(cluster, "joinable", "true")
        wait_until(lambda: cluster.get_mds_map()["damaged"], "the interlock stops the first daemon")

    result = cluster.run_nsrebuild("undo", "--yes", expected_code=EXIT_REFUSED if has_blocked_start else 0)
    for command in re.findall(r"run `nsrebuild ([^`]+)`", result.stderr):
        cluster.run_tool(NSREBUILD, *command.split(), "--yes", "--ambiguous-clients=ignore")
    for command in re.findall(r"^  (ceph .*)", result.stdout, re.MULTILINE):
        cluster.run_tool(*command.split())
    wait_until(lambda: cluster.get_active_daemons() or cluster.get_mds_map()["damaged"], "rank 0 settles")
    assert cluster.get_mds_map()["damaged"] == []
    assert_trees_equal(cluster.snapshot_tree(), expected_tree)
