"""The mount's changes to lost+found/deleted survive a replacement, also if a purge had removed object 0."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible, snapshot_directory
from harness.objects import format_object_name
from harness.process import wait_until
from test_kept_writes_of_replaced_job import publish_directories
from test_queued_purge_after_restart import list_files

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def create_partly_purged_files(cluster):
    """An MDS purges the objects of a file in index order, so the backtrace is removed first."""
    first_objects = []
    with cluster.mount_client() as client:
        for path in ("/first", "/second"):
            client.write_file(path, b"head")
            client.write_file(path, b"tail", offset=4 << 20)
            client.sync_fs()
            first_objects.append(format_object_name(client.get_inode(path), 0))
            client.unlink(path)

    def is_queued():
        cluster.flush_journals()
        return cluster.run_mds_command(0, "perf dump")["mds_cache"]["num_strays"] == 0

    wait_until(is_queued, "the strays are in the purge queue")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, first_objects, cluster.data_pool)


@pytest.mark.parametrize("options", [("--restart",), ()], ids=["restart", "control"])
def test_rename_and_unlink_stay(start_cluster, options):
    cluster = start_cluster(conf={"mds_max_purge_files": 0})
    create_partly_purged_files(cluster)
    publish_directories(cluster, False)
    with Mount(cluster, "--read-write") as mount:
        renamed_path, unlinked_path = sorted((mount / "lost+found/deleted").glob("*/*"))
        renamed_path.rename(renamed_path.with_name("renamed"))
        unlinked_path.unlink()
        expected_paths = list_files(snapshot_directory(mount / ""))

    cluster.recover_filesystem(*options)

    assert list_files(cluster.snapshot_tree()) == expected_paths
