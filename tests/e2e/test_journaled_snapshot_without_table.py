"""A snapshot whose creation is in an intact journal, after the loss of the snap table."""

from harness.losses import read_findings
from test_snapshots import BACKUP, write_files


def test_snapshot_that_the_realm_has_is_not_reported_as_lost(cluster):
    write_files(cluster, {"/project/file": b"old data"})
    with cluster.mount_client() as client:
        client.mkdir(BACKUP, 0o755)
        client.write_file("/project/file", b"new data")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.open_pool(cluster.metadata_pool).remove_object("mds_snaptable")

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert client.read_file(f"{BACKUP}/file") == b"old data"
    assert [finding for finding in read_findings(cluster) if finding["severity"] == "lost"] == []
