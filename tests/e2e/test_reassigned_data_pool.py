"""A directory's layout names a former data pool, which another filesystem uses now."""

import re

import pytest

import test_unsafe_pools
from cases import create_files
from harness import damage
from harness.client import Client
from harness.mds_map import attach_data_pool, recreate_mds_map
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
        create_files(client, "/unrelated", 8)
    cluster.run_tool("ceph", "tell", f"mds.{OTHER_FILESYSTEM}:0", "flush", "journal")


with_and_without_reassignment = pytest.mark.parametrize(
    "is_reassigned", [True, False], ids=["reassigned", "control-deleted"]
)


def detach_layout_pool(cluster, is_reassigned, has_file=False):
    """Stops the filesystem, and returns its tree."""
    attach_data_pool(cluster, FORMER_POOL)
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.setxattr("/scratch", "ceph.dir.layout.pool", FORMER_POOL.encode(), 0)
        create_files(client, "/home", 2)
        if has_file:
            client.write_file("/scratch/file", b"data")
        expected = client.snapshot_tree()
    cluster.flush_journals()
    cluster.run_monitor_command("fs rm_data_pool", fs_name=cluster.filesystem_name, pool=FORMER_POOL)
    if is_reassigned:
        cluster.run_monitor_command("osd pool application rm", pool=FORMER_POOL, app="cephfs", key="data")
    else:
        cluster.run_tool("ceph", "osd", "pool", "rm", *[FORMER_POOL] * 2, "--yes-i-really-really-mean-it")
    create_other_filesystem(cluster, FORMER_POOL if is_reassigned else "other_data")
    cluster.fail_flushed_filesystem()
    return expected


def lose_mds_maps(cluster):
    """Recreates only the map of the cluster's own filesystem."""
    cluster.run_monitor_command("fs fail", fs_name=OTHER_FILESYSTEM, yes_i_really_mean_it=True)
    cluster.run_monitor_command("fs rm", fs_name=OTHER_FILESYSTEM, yes_i_really_mean_it=True)
    recreate_mds_map(cluster)


@with_and_without_reassignment
def test_layout_of_empty_directory_does_not_prevent_recovery(start_cluster, is_reassigned):
    cluster = start_cluster(standbys=2)
    expected = detach_layout_pool(cluster, is_reassigned)
    damage.delete_dirfrags(cluster, expected["/home"].inode)

    cluster.recover_filesystem()

    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected, DATA_FIELDS)


@with_and_without_reassignment
def test_advice_after_a_lost_monitor_store_keeps_the_tree(start_cluster, is_reassigned):
    """The other filesystem's MDS map has not been recreated yet."""
    cluster = start_cluster(standbys=2)
    expected = detach_layout_pool(cluster, is_reassigned)
    lose_mds_maps(cluster)
    for command in re.findall("`(ceph [^`]*)`", cluster.run_nsrebuild("plan", expected_code=None).stderr):
        cluster.run_tool(*command.split())

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("is_map_recreated", [False, True], ids=["original-map", "recreated-map"])
def test_file_in_the_former_pool_does_not_prevent_recovery(start_cluster, is_map_recreated):
    cluster = start_cluster(standbys=2)
    expected = detach_layout_pool(cluster, is_reassigned=True, has_file=True)
    if is_map_recreated:
        recreate_mds_map(cluster)
    damage.delete_dirfrags(cluster, expected["/home"].inode)

    cluster.recover_filesystem()

    actual = exclude_subtree(cluster.snapshot_tree())
    assert "/scratch/file" in {record["path"] for record in cluster.read_audit_log()}
    del actual["/scratch/file"], expected["/scratch/file"]
    assert_trees_equal(actual, expected, DATA_FIELDS)


def test_file_in_a_pool_with_another_tag_is_refused_after_a_lost_monitor_store(start_cluster):
    """The tag may be a former name of this filesystem, so the file's data may be intact."""
    cluster = start_cluster(standbys=2)
    detach_layout_pool(cluster, is_reassigned=True, has_file=True)
    lose_mds_maps(cluster)

    message = cluster.run_nsrebuild("plan", expected_code=3).stderr

    assert f"1 files use pool '{FORMER_POOL}'" in message and f"filesystem '{OTHER_FILESYSTEM}'" in message
    assert "application rm" not in message


def test_pool_of_a_removed_filesystem_is_refused_until_it_has_another_application(start_cluster):
    """Its tag equals that of a pool whose filesystem was recreated under a new name."""
    cluster = start_cluster(standbys=2)
    expected = detach_layout_pool(cluster, is_reassigned=True)
    lose_mds_maps(cluster)
    cluster.run_tool("ceph", "osd", "pool", "rm", *["other_metadata"] * 2, "--yes-i-really-really-mean-it")
    message = cluster.run_nsrebuild("plan", expected_code=3).stderr
    assert f"1 directories use pool '{FORMER_POOL}'" in message and "application rm" not in message
    command = ("ceph", "osd", "pool", "application")
    cluster.run_tool(*command, "disable", FORMER_POOL, "cephfs", "--yes-i-really-mean-it")
    cluster.run_tool(*command, "enable", FORMER_POOL, "unused")

    cluster.recover_filesystem("--restart")

    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_alternate_metadata_pool_requires_each_data_pool_of_the_original_filesystem(cluster):
    attach_data_pool(cluster, "further")
    with cluster.mount_client() as client:
        client.setxattr("/", "ceph.dir.layout.pool", b"further", 0)
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    test_unsafe_pools.create_other_filesystem(cluster, "--recover")
    original_name, cluster.filesystem_name = cluster.filesystem_name, OTHER_FILESYSTEM

    assert "1 files use pool 'further'" in cluster.run_nsrebuild("plan", expected_code=3).stderr

    cluster.filesystem_name = original_name
