"""The mount's changes to lost+found/deleted survive a replacement, although the purge queue has the files."""

import pytest

from cases.deletion import queue_deleted_files
from harness.mount import Mount, is_fuse_accessible, snapshot_directory
from test_kept_writes_of_replaced_job import publish_directories


def list_files(tree):
    return sorted(path for path, entry in tree.items() if not entry.is_directory)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("options", [("--restart",), ()], ids=["restart", "control"])
def test_rename_and_unlink_stay(cluster, options):
    queue_deleted_files(cluster)
    publish_directories(cluster, False)
    with Mount(cluster, "--read-write") as mount:
        renamed_path, unlinked_path = sorted((mount / "lost+found/deleted").glob("*/*"))
        renamed_path.rename(renamed_path.with_name("renamed"))
        unlinked_path.unlink()
        expected_paths = list_files(snapshot_directory(mount / ""))

    cluster.recover_filesystem(*options)

    assert list_files(cluster.snapshot_tree()) == expected_paths


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_unpublished_files_still_count_as_deleted(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/intact")
    cluster.flush_journals()
    queue_deleted_files(cluster)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "intact/new_file").touch()

    cluster.recover_filesystem("--restart")

    assert [record["code"] for record in cluster.read_audit_log()].count("deleted") == 2
