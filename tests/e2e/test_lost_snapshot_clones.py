"""The clones of a snapshot whose creation was only in a lost journal."""

from harness.losses import read_removed_snap_ids
from test_snapshots import BACKUP, crash_and_delete_journal, write_files


def test_clones_of_a_lost_snapshot_can_be_freed(cluster):
    """They can be if the OSDs trim the id, or if it belongs to a snapshot that `rmdir` can remove."""
    write_files(cluster, {"/project/file": b"old data"})
    with cluster.mount_client() as client:
        client.mkdir(BACKUP, 0o755)
        snap_id = client.snap_info(BACKUP)["id"]
        client.write_file("/project/file", b"new data")
        client.sync_fs()
    crash_and_delete_journal(cluster)

    cluster.recover_filesystem()

    listed_ids = {snapshot["snapid"] for snapshot in cluster.run_mds_command(0, "dump snaps")["snaps"]}
    assert snap_id in listed_ids | read_removed_snap_ids(cluster)
