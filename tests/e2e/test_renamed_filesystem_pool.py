"""A renamed filesystem requires a further data pool even if only a directory layout names it."""

import pytest

from harness import damage
from harness.mds_map import attach_data_pool
from harness.tree import find_paths

FURTHER_POOL = "further_data"


@pytest.mark.parametrize("filesystem_name", ["renamed", "cephfs"], ids=["renamed", "control"])
def test_file_of_a_lost_journal_is_reachable(cluster, filesystem_name):
    attach_data_pool(cluster, FURTHER_POOL)
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.setxattr("/scratch", "ceph.dir.layout.pool", FURTHER_POOL.encode(), 0)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/scratch/file", b"data")
        inode = client.get_inode("/scratch/file")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.run_monitor_command("fs rm", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    cluster.filesystem_name = filesystem_name
    cluster.run_monitor_command(
        "fs new",
        fs_name=filesystem_name,
        metadata=cluster.metadata_pool,
        data=cluster.data_pool,
        force=True,
        recover=True,
    )
    if f"pool '{FURTHER_POOL}'" in cluster.run_nsrebuild("plan", expected_code=None).stderr:
        attach_data_pool(cluster, FURTHER_POOL)

    cluster.recover_filesystem("--ambiguous-clients=ignore")

    assert find_paths(cluster.snapshot_tree(), inode)
