"""A file's uncertain mtime does not concern a snapshot that precedes its opening."""

import os

import pytest

from harness import damage


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDONLY], ids=["writable", "control"])
def test_undamaged_crash_leaves_the_snapshot_certain(cluster, flags):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
    client = cluster.mount_client()
    client.mkdir("/project/.snap/daily", 0o755)
    client.open("/project/file", flags)
    client.rename("/project/file", "/project/renamed")
    client.sync_fs()
    cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.run_nsrebuild("plan")

    assert "snapshot-uncertain" not in [record["code"] for record in cluster.read_audit_log()]


@pytest.mark.parametrize("loses_journal", [True, False], ids=["lost-journal", "control"])
def test_only_the_snapshot_with_the_head_attributes_is_uncertain(cluster, loses_journal):
    """A complete journal would have the mtime that the client sent for the snapshot."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        client.link("/project/file", "/project/link")  # Earlier snapshots then read an old_inode.
    client = cluster.mount_client()
    client.mkdir("/project/.snap/earlier", 0o755)
    client.open("/project/file", os.O_WRONLY)
    client.rename("/project/file", "/project/renamed")
    client.sync_fs()
    client.mkdir("/project/.snap/later", 0o755)
    cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if loses_journal:
        damage.delete_journal(cluster, 0)

    cluster.run_nsrebuild("plan")

    paths = [record["path"] for record in cluster.read_audit_log() if record["code"] == "snapshot-uncertain"]
    assert paths == (["/project/.snap/later"] if loses_journal else [])
