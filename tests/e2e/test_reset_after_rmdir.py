"""The reset of a flushed journal discards nothing, although a removed directory's dirfrag is outdated."""

import pytest


@pytest.mark.parametrize("removes_directory", [True, False], ids=["rmdir", "control"])
def test_flushed_journal_is_not_reported_as_damaged(cluster, removes_directory):
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/project/file")
        if removes_directory:
            client.rmdir("/project")
    cluster.fail_flushed_filesystem()
    cluster.reset_journal()

    cluster.run_nsrebuild("plan")

    assert "journal-damaged" not in [record["code"] for record in cluster.read_audit_log()]


def test_discarded_rmdir_is_reported_as_damage(cluster):
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.remove_tree("/project")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()

    cluster.run_nsrebuild("plan")

    assert "journal-damaged" in [record["code"] for record in cluster.read_audit_log()]
