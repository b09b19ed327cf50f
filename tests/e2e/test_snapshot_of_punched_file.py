"""A file grows, is snapshotted, and loses its new objects to a punched hole, all in a lost journal."""

import os

import pytest

from harness import damage

OBJECT_SIZE = 4 << 20
PUNCH_HOLE_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE


@pytest.mark.parametrize("punches_hole", [True, False], ids=["punched", "control"])
def test_snapshot_has_the_size_of_its_clones(start_cluster, punches_hole):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/top/project")
        cluster.pin_directory(client, "/top", 1)
        client.write_file("/top/project/image", b"a" * OBJECT_SIZE)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/top/project/image", b"b" * OBJECT_SIZE, OBJECT_SIZE)
        client.sync_fs()
        client.mkdir("/.snap/daily", 0o755)
    with cluster.mount_client() as client:
        if punches_hole:
            descriptor = client.open("/top/project/image", os.O_WRONLY)
            client.fallocate(descriptor, OBJECT_SIZE, OBJECT_SIZE, PUNCH_HOLE_MODE)
            client.close(descriptor)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.recover_filesystem()
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    with cluster.mount_client() as client:
        assert len(client.read_file("/.snap/daily/top/project/image")) == 2 * OBJECT_SIZE, findings
