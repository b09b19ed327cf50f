"""A file's creation is only in rank 1's lost journal, and its clone shows that a snapshot had it."""

import pytest

from harness import damage
from harness.objects import format_object_name, read_object_versions
from harness.process import wait_until

PATH = "/top/project/file"


@pytest.mark.parametrize("is_creation_flushed", [False, True], ids=["unflushed", "control"])
@pytest.mark.parametrize("change", ["delete", "overwrite"])
def test_snapshot_that_lacks_a_cloned_file_has_a_finding(start_cluster, change, is_creation_flushed):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/top/project")
        cluster.pin_directory(client, "/top", 1)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file(PATH, b"version 1")
        object_name = format_object_name(client.get_inode(PATH))
    if is_creation_flushed:
        cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/.snap/daily", 0o755)
    with cluster.mount_client() as client:
        if change == "delete":
            client.unlink(PATH)
        else:
            client.write_file(PATH, b"version 2")
    if change == "delete":
        wait_until(
            lambda: not read_object_versions(cluster, cluster.data_pool, [object_name]), "the head is purged"
        )
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.recover_filesystem()
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    with cluster.mount_client() as client:
        if client.path_exists(f"/.snap/daily{PATH}"):
            assert client.read_file(f"/.snap/daily{PATH}") == b"version 1"
        else:
            assert "/.snap/daily" in [path for _, path in findings], findings
