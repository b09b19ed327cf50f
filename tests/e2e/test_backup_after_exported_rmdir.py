"""A removed directory whose dentry only the importer's journal deletes is no damage."""

import pytest

from harness.objects import list_inode_objects
from harness.process import wait_until


@pytest.mark.parametrize("is_exported", [False, True], ids=["control", "exported"])
def test_backup_of_an_intact_filesystem_is_whole(start_cluster, is_exported):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/p/removed")
        client.write_file("/p/file")
        inode = client.get_inode("/p/removed")
        cluster.pin_directory(client, "/p", 0)
        cluster.flush_journals()
        client.rmdir("/p/removed")
        client.sync_fs()
        if is_exported:
            cluster.pin_directory(client, "/p", 1)

    def is_purged():
        cluster.flush_journals([0])
        return not list_inode_objects(cluster, cluster.metadata_pool, inode)

    wait_until(is_purged, "rank 0 has purged the directory")
    cluster.flush_journals([0])
    result = cluster.run_nsrebuild("backup", expected_code=None)
    assert result.returncode == 0, f"the backup reports damage: {result.stderr}"
