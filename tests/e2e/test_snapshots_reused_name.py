"""A name in a snapshot is reused. The event that removed it is lost, and the one that reuses it survives."""

import pytest

from harness import damage


def create_snapshot(cluster):
    with cluster.mount_client() as client:
        for path in ("/reference/current", "/build/staging"):
            client.make_directories(path)
            client.write_file(f"{path}/file", path.encode())
        # The version of /build/staging then exceeds that of the fnode of /reference.
        for index in range(30):
            client.setxattr("/build/staging", "user.step", b"%d" % index, 0)
        cluster.pin_directory(client, "/build", cluster.rank_count - 1)
    with cluster.mount_client() as client:
        client.mkdir("/reference/.snap/daily", 0o755)
    cluster.flush_journals()


def assert_snapshot_is_recovered(cluster):
    cluster.recover_filesystem()
    print([(record["code"], record.get("path")) for record in cluster.read_audit_log()])
    with cluster.mount_client() as reader:
        assert reader.list_directory("/reference/.snap/daily") == ["current"]
        assert reader.read_file("/reference/.snap/daily/current/file") == b"/reference/current"


@pytest.mark.parametrize("destination_name", ["current", "other"])
def test_name_reused_by_rename_from_another_rank(start_cluster, destination_name):
    cluster = start_cluster(ranks=2)
    create_snapshot(cluster)
    with cluster.mount_client() as client:
        client.rename("/reference/current", "/build/previous")
        client.rename("/build/staging", f"/reference/{destination_name}")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)

    assert_snapshot_is_recovered(cluster)


@pytest.mark.parametrize("destination_name", ["current", "other"])
def test_name_reused_after_damaged_journal_range(cluster, destination_name):
    def read_journal_size():
        name = damage.list_journal_objects(cluster, 0)[-1]
        return cluster.open_pool(cluster.metadata_pool).stat(name)[0]

    create_snapshot(cluster)
    with cluster.mount_client() as client:
        begin_offset = read_journal_size()
        client.rename("/reference/current", "/build/previous")
        client.sync_fs()
        end_offset = read_journal_size()
        client.chmod("/build/previous", 0o700)
        client.rename("/build/staging", f"/reference/{destination_name}")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    object_name = damage.list_journal_objects(cluster, 0)[-1]
    damage.overwrite_object(cluster, object_name, begin_offset, end_offset - begin_offset)

    assert_snapshot_is_recovered(cluster)
