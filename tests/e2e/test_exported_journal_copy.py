"""A journal's copy of an inode is not current once that rank has exported the dirfrag.

The importer has changed the inode and trimmed its journal, and the dirfrag is lost. No journal is damaged,
and no backtrace is newer than the copy: only the export event shows the doubt.
"""

import pytest

from harness import damage
from harness.losses import read_findings

OWNER = (1001, 2001)
READER_CONF = {"client_permissions": "true", "client_mount_uid": "1002", "client_mount_gid": "2002"}

with_and_without_outdated_copy = pytest.mark.parametrize(
    "flushed_ranks", [[0], [0, 1]], ids=["outdated-journal", "control-trimmed-journal"]
)


def lose_dirfrag_and_recover(cluster, directory_inode, flushed_ranks):
    cluster.flush_journals(flushed_ranks)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()


def assert_closed_or_reported(cluster, path, file_path):
    with cluster.mount_client(READER_CONF) as reader:
        try:
            content = reader.read_file(file_path)
        except PermissionError:
            return
    findings = {item["code"]: item["severity"] for item in read_findings(cluster) if item.get("path") == path}
    is_reported = set(findings.values()) - {"repaired"}
    assert is_reported, f"a chmod is reverted unreported, and another user reads {content}: {findings}"


@with_and_without_outdated_copy
@pytest.mark.parametrize(
    ("path", "file_path"),
    [("/project/results/table",) * 2, ("/project/results/run", "/project/results/run/table")],
    ids=["file", "directory"],
)
def test_reverted_chmod_is_reported(start_cluster, path, file_path, flushed_ranks):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/project/results/run")
        client.write_file(file_path, b"public template")
        cluster.pin_directory(client, "/project", 1)
        directory_inode = client.get_inode("/project/results")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chown(path, *OWNER)
    with cluster.mount_client() as client:
        # The balancer exports in the same way.
        cluster.pin_directory(client, "/project", 0)
        client.chmod(path, 0o700)
        client.write_file(file_path, b"private records")
    lose_dirfrag_and_recover(cluster, directory_inode, flushed_ranks)
    assert_closed_or_reported(cluster, path, file_path)
