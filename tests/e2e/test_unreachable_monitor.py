"""A host that cannot reach one monitor of the quorum can repair, and asks before it reopens."""

import os
import shutil

import pytest

from harness import faults
from harness.checks import assert_usable
from harness.process import NSREBUILD
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_cluster_faults import create_damaged_filesystem
from test_partial_partition import drop_packets
from test_stretch_cluster import add_monitor

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("nft"), reason="needs root and nft")


def test_recovery_with_one_unreachable_monitor(cluster, request):
    add_monitor(cluster, request, "other", 1)
    expected = create_damaged_filesystem(cluster)
    monitors = cluster.run_monitor_command("mon dump")["mons"]
    (monitor,) = (entry for entry in monitors if entry["name"] == "other")
    port = monitor["public_addrs"]["addrvec"][0]["addr"].rpartition(":")[2]
    group_id = 1_000_000 + os.getpid()
    command = (NSREBUILD, "recover", "--fs", cluster.filesystem_name, "--yes")
    with drop_packets(group_id, [port]):
        message = cluster.run_tool(*command, group=group_id, expected_code=faults.EXIT_PAUSED).stderr
        assert "mon.other" in message and "`ignore`" in message
        cluster.run_tool(*command, "--ambiguous-clients", "ignore", group=group_id)
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)
