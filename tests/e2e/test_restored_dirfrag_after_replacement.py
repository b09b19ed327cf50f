"""The operator restores lost dirfrags whose repair the first job has planned and has not begun to write.

A write of the mount in /scratch prevents the rollback of that job. The control has no such write.
"""

import pytest

from harness import damage
from harness.objects import format_object_name
from harness.replacement import write_through_mount
from test_snapshot_access import OWNER_UID

SNAPSHOT = "/site/.snap/nightly"
BACKUP_POOL = "backup"

with_and_without_write = pytest.mark.parametrize("has_mount_write", [True, False], ids=["kept", "control"])


def copy_objects(cluster, names, source_pool, target_pool):
    for name in names:
        cluster.run_tool("rados", "--pool", source_pool, "--target-pool", target_pool, "cp", name, name)


def read_snapshot(cluster):
    tree = cluster.snapshot_tree(SNAPSHOT)
    return {path: (entry.uid, oct(entry.mode), entry.content) for path, entry in tree.items()}


def recover_with_restored_dirfrags(cluster, directories, has_mount_write):
    """The dirfrags of `directories` are absent during `plan`, and intact for `recover --restart`."""
    with cluster.mount_client() as client:
        names = [format_object_name(client.get_inode(path)) for path in directories]
    cluster.run_monitor_command("osd pool create", pool=BACKUP_POOL, pg_num=1)
    cluster.fail_flushed_filesystem()
    copy_objects(cluster, names, cluster.metadata_pool, BACKUP_POOL)
    damage.delete_objects(cluster, names)
    cluster.run_nsrebuild("plan")
    if has_mount_write:
        write_through_mount(cluster, "/scratch/new")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/scratch")
    copy_objects(cluster, names, BACKUP_POOL, cluster.metadata_pool)
    cluster.recover_filesystem("--restart")


@with_and_without_write
def test_snapshot_directory_keeps_its_owner(cluster, has_mount_write):
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/site/archive", "/site/project/study"):
            client.make_directories(directory)
        client.write_file("/site/project/study/file", b"data")
        client.chown("/site/project/study", OWNER_UID, OWNER_UID)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir(SNAPSHOT, 0o755)
        client.rename("/site/project/study", "/site/archive/study")
    expected = read_snapshot(cluster)

    recover_with_restored_dirfrags(cluster, ["/site/project"], has_mount_write)

    assert read_snapshot(cluster) == expected, "the successor has applied an unwritten restriction"
