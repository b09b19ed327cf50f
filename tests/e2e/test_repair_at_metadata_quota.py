"""Repairs are exempt from the metadata pool's quota, also in a rank's registration and a job's retirement."""

import pytest

from harness import damage, faults
from harness.mds_map import recreate_mds_map
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_writes import is_pool_full

pytestmark = pytest.mark.parametrize("has_quota", [False, True], ids=["control", "quota"])


def fill_metadata_pool(cluster):
    cluster.run_monitor_command(
        "osd pool set-quota", pool=cluster.metadata_pool, field="max_objects", val="1"
    )
    wait_until(lambda: is_pool_full(cluster, cluster.metadata_pool), "the pool is full", interval=0.5)


def create_failed_cluster(start_cluster):
    cluster = start_cluster(ranks=2, manager=True)
    with cluster.mount_client() as client:
        client.make_directories("/healthy")
        client.make_directories("/pinned/first")
        cluster.pin_directory(client, "/pinned", 1)
        client.write_file("/pinned/file", b"data")
    cluster.fail_flushed_filesystem()
    return cluster


def test_inode_table_is_restored(start_cluster, has_quota):
    """The files of two incidents leave two free ranges, so the restored table is longer than a new one."""
    cluster = create_failed_cluster(start_cluster)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.read_file("/pinned/file")
        cluster.wait_until_exported("/pinned", 1)
        client.write_file("/pinned/later", b"data")
        client.unlink("/pinned/file")
    cluster.wait_until_purged()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, ["mds1_inotable"])
    recreate_mds_map(cluster)
    if has_quota:
        fill_metadata_pool(cluster)
    result = cluster.recover_filesystem(expected_code=None)
    assert result.returncode == 0, f"the quota has stopped the repair: {result.stderr[-300:]}"


@pytest.mark.skipif(not is_fuse_accessible(), reason="needs /dev/fuse")
def test_journal_reset_is_completed(start_cluster, has_quota):
    """The job is killed after it has begun to reset the journals, and before it writes that of rank 1."""
    cluster = create_failed_cluster(start_cluster)
    damage.delete_journal(cluster, 1)
    if has_quota:
        fill_metadata_pool(cluster)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "healthy/new").write_bytes(b"data")
    command = faults.start_until_logged(cluster, "starting with 201.", "recover", "--yes")
    command.kill()
    command.wait()
    result = cluster.recover_filesystem("--restart", expected_code=None)
    assert result.returncode == 0, f"the quota has stopped the repair: {result.stderr[-300:]}"
