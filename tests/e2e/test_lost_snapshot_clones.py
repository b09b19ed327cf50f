"""The clones of a snapshot whose creation was only in a lost journal."""

import re

import pytest

from harness.losses import read_removed_snap_ids
from harness.objects import format_object_name
from harness.process import E2E_DIRECTORY, wait_until
from test_snapshots import BACKUP, crash_and_delete_journal, write_files


def overwrite_after_snapshot(cluster):
    """Returns the snapshot's id."""
    write_files(cluster, {"/project/file": b"old data"})
    with cluster.mount_client() as client:
        client.mkdir(BACKUP, 0o755)
        snap_id = client.snap_info(BACKUP)["id"]
        client.write_file("/project/file", b"new data")
        client.sync_fs()
    return snap_id


def lose_snapshot(cluster):
    """Returns its id."""
    snap_id = overwrite_after_snapshot(cluster)
    crash_and_delete_journal(cluster)

    cluster.recover_filesystem()
    return snap_id


def test_clones_stay_until_the_documented_commands_free_them(cluster):
    """They are the only copy of the snapshot's data."""
    snap_id = lose_snapshot(cluster)
    (finding,) = (record for record in cluster.read_audit_log() if record["code"] == "snapshot-lost")
    assert re.match(rf"snapshot {snap_id} .*its clones stay in the data pools", finding["detail"])
    with cluster.mount_client() as client:
        client.mkdir("/.snap/temporary", 0o755)
        client.rmdir("/.snap/temporary")
        name = format_object_name(client.get_inode("/project/file"))

    def has_clone():
        listing = cluster.run_tool("rados", "--pool", cluster.data_pool, "listsnaps", name).stdout
        return re.search(rf"^{snap_id}\s", listing, re.MULTILINE)

    wait_until(lambda: read_removed_snap_ids(cluster), "the monitors have the temporary snapshot's id")
    assert snap_id not in read_removed_snap_ids(cluster) and has_clone()
    page = (E2E_DIRECTORY.parents[1] / "docs/snapshots.md").read_text()
    (command,) = re.findall(r"^python3 .*", page, re.MULTILINE)
    cluster.run_tool("sh", "-c", f"POOL={cluster.data_pool}; ID={snap_id}; /usr/bin/{command}")
    wait_until(lambda: not has_clone(), "the OSD trims the clone")
    with cluster.mount_client() as client:
        client.mkdir(BACKUP, 0o755)
        client.write_file("/project/file", b"3rd data")
    with cluster.mount_client() as client:
        assert client.read_file(f"{BACKUP}/file") == b"new data"


@pytest.mark.parametrize("loses_journal", [True, False], ids=["lost-journal", "control"])
def test_data_of_the_snapshot_has_a_path(cluster, loses_journal):
    overwrite_after_snapshot(cluster)
    if loses_journal:
        crash_and_delete_journal(cluster)
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        tree = client.snapshot_tree()
        for directory in [path.rstrip("/") for path, entry in tree.items() if entry.is_directory]:
            for name in client.list_directory(f"{directory}/.snap"):
                tree |= client.snapshot_tree(f"{directory}/.snap/{name}")
    assert b"old data" in [entry.content for entry in tree.values()], "no path has the data of the clone"
