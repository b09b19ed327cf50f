"""A directory's layout names a former data pool, which another filesystem uses now."""

import pytest

from cases import create_files
from harness import damage
from harness.client import Client
from harness.mds_map import attach_data_pool
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, exclude_subtree

FORMER_POOL = "former"
OTHER_FILESYSTEM = "other"


def create_other_filesystem(cluster, data_pool):
    def is_active():
        mds_map = cluster.run_monitor_command("fs get", fs_name=OTHER_FILESYSTEM)["mdsmap"]
        return any(info["state"] == "up:active" for info in mds_map["info"].values())

    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    for pool in ("other_metadata", data_pool):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs new", fs_name=OTHER_FILESYSTEM, metadata="other_metadata", data=data_pool)
    wait_until(is_active, f"filesystem {OTHER_FILESYSTEM} is active")
    with Client(cluster.conf_path, OTHER_FILESYSTEM) as client:
        create_files(client, "/unrelated", 1)


@pytest.mark.parametrize("is_reassigned", [True, False], ids=["reassigned", "control-deleted"])
def test_layout_of_empty_directory_does_not_prevent_recovery(start_cluster, is_reassigned):
    cluster = start_cluster(standbys=2)
    attach_data_pool(cluster, FORMER_POOL)
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.setxattr("/scratch", "ceph.dir.layout.pool", FORMER_POOL.encode(), 0)
        create_files(client, "/home", 2)
        expected = client.snapshot_tree()
    cluster.flush_journals()
    cluster.run_monitor_command("fs rm_data_pool", fs_name=cluster.filesystem_name, pool=FORMER_POOL)
    if is_reassigned:
        cluster.run_monitor_command("osd pool application rm", pool=FORMER_POOL, app="cephfs", key="data")
    else:
        cluster.run_tool("ceph", "osd", "pool", "rm", *[FORMER_POOL] * 2, "--yes-i-really-really-mean-it")
    create_other_filesystem(cluster, FORMER_POOL if is_reassigned else "other_data")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/home"].inode)

    cluster.recover_filesystem()

    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected, DATA_FIELDS)
