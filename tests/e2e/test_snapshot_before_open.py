"""A file's uncertain mtime does not concern a snapshot that precedes its opening."""

import os

import pytest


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
