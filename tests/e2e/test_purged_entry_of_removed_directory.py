"""Without damage, the purged files of a removed directory that is not purged yet are not lost data."""

import os

import pytest

from harness import objects
from harness.process import wait_until
from harness.tree import find_paths


@pytest.mark.parametrize("is_directory_removed", [True, False], ids=["removed", "control"])
def test_purged_file_is_not_reported_as_lost(cluster, is_directory_removed):
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.write_file("/scratch/file", b"data")
        inode = client.get_inode("/scratch/file")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.open("/scratch", os.O_RDONLY | os.O_DIRECTORY)  # The MDS does not purge an open directory.
    client.unlink("/scratch/file")
    client.sync_fs()
    wait_until(
        lambda: not objects.list_inode_objects(cluster, cluster.data_pool, inode), "the MDS purges the file"
    )
    if is_directory_removed:
        client.rmdir("/scratch")
        client.sync_fs()
    cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert "data-missing" not in [record["code"] for record in cluster.read_audit_log()]
    assert find_paths(cluster.snapshot_tree(), inode) == []
