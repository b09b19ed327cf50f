"""A file's own synced data, whose size update was in a lost journal, must not be taken for foreign data."""

import time

import pytest

from harness import damage


@pytest.mark.parametrize("changes_mode", [True, False], ids=["chmod", "control"])
def test_append_is_restored_after_service_on_a_reset_journal(cluster, changes_mode):
    with cluster.mount_client() as client:
        client.write_file("/log", b"one")
    cluster.flush_journals()
    time.sleep(2)  # The append must be in a later second than the stored ctime.
    with cluster.mount_client() as client:
        client.write_file("/log", b"two", 3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.replay_journals()
    if changes_mode:
        with cluster.mount_client() as client:
            client.chmod("/log", 0o640)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/log") == b"onetwo"


@pytest.mark.parametrize("inherited_namespace", [b"project", b""], ids=["namespace", "control"])
def test_file_follows_its_data_after_a_lost_change_of_namespace(cluster, inherited_namespace):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        if inherited_namespace:
            client.setxattr("/project", "ceph.dir.layout.pool_namespace", inherited_namespace, 0)
        client.write_file("/project/file")
        client.sync_fs()
        cluster.flush_journals()
        client.setxattr("/project/file", "ceph.file.layout.pool_namespace", b"restricted", 0)
        client.write_file("/project/file", b"data")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert b"data" in [entry.content for entry in cluster.snapshot_tree().values()]
