"""A client that writes only an xattr of object 0 has not written the file's data."""

import os
import time

import pytest

from harness import damage
from harness.process import wait_until
from harness.tree import assert_trees_equal


def start_mds_until_damaged(cluster):
    cluster.start_replay()
    wait_until(lambda: cluster.get_mds_map()["damaged"], "a rank is damaged")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


@pytest.mark.parametrize("earlier_step", ["undo", "restart", "scan_extents", "failed-start", "control"])
def test_backtrace_time_does_not_become_the_mtime(start_cluster, earlier_step):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    client.write_file("/partial", b"data")
    client.open("/partial", os.O_WRONLY)
    client.sync_fs()
    time.sleep(3)  # The tree's mtimes have whole seconds.
    cluster.flush_journals()
    client.rename("/partial", "/result")
    client.sync_fs()
    expected = {"/result": client.snapshot_tree()["/result"]}
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    if earlier_step in ("undo", "restart"):
        cluster.recover_filesystem("--keep-offline")
    if earlier_step == "undo":
        cluster.run_nsrebuild("undo", "--yes")
    if earlier_step in ("scan_extents", "failed-start"):
        cluster.run_tool("cephfs-data-scan", "scan_extents", cluster.data_pool)
    if earlier_step == "failed-start":
        start_mds_until_damaged(cluster)
    cluster.recover_filesystem(*["--restart"] * (earlier_step == "restart"))
    assert_trees_equal({"/result": cluster.snapshot_tree()["/result"]}, expected, ("content", "mtime"))
