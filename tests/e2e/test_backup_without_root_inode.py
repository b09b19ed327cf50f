"""A backup that lacks the root's inode is partial, so it deletes no whole one."""

import pytest

from harness import damage
from harness.restore import create_entries

ALICE, GROUP = 1001, 2001
ROOT_INODE, ROOT_DIRFRAG = "1.00000000.inode", "1.00000000"


@pytest.mark.parametrize(
    "object_names",
    [[ROOT_DIRFRAG], [ROOT_INODE], [ROOT_INODE, ROOT_DIRFRAG]],
    ids=["control_dirfrag", "inode", "inode_and_dirfrag"],
)
def test_keep_and_export_spare_the_backup_with_the_root(cluster, tmp_path, object_names):
    """The running MDS has both objects in its cache, and reports no damage."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, [(f"/f{index}", ALICE, GROUP, 0o640) for index in range(20)])
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    cluster.flush_journals()
    options = ("--keep", 1, "--export", tmp_path / "cephfs.backup")
    first = cluster.query_nsrebuild("backup", *options)
    damage.delete_objects(cluster, object_names)
    process = cluster.start_nsrebuild("backup", *options)
    process.wait(timeout=120)
    backup_ids = [row["id"] for row in cluster.query_nsrebuild("backup", "--list")["backups"]]
    assert first["id"] in backup_ids, f"the whole backup is deleted: {process.log_path.read_text()}"
