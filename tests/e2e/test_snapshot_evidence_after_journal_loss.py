"""Rank 1's journal is lost, and clones or rank 0's journal still describe a snapshot."""

import pytest

from harness import damage
from harness.objects import format_object_name, read_backtrace_bytes, read_object
from harness.process import wait_until


def start_pinned_cluster(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/top/project")
        cluster.pin_directory(client, "/top", 1)
        client.write_file("/top/project/file", b"a" * 100)
    cluster.flush_journals()
    return cluster


def crash_and_lose_second_journal(cluster):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "control-truncated"])
def test_file_that_grew_before_a_snapshot_has_the_size_of_its_clone(start_cluster, is_deleted):
    cluster = start_pinned_cluster(start_cluster)
    with cluster.mount_client() as client:
        client.write_file("/top/project/file", b"b" * 5000, 100)
        object_name = format_object_name(client.get_inode("/top/project/file"))
        client.sync_fs()
        client.mkdir("/.snap/daily", 0o755)
        if is_deleted:
            client.unlink("/top/project/file")
        else:
            client.truncate("/top/project/file", 0)
    with cluster.mount_client() as client:
        expected = client.read_file("/.snap/daily/top/project/file")
    assert len(expected) == 5100
    if is_deleted:
        pool = cluster.open_pool(cluster.data_pool)
        wait_until(lambda: read_backtrace_bytes(pool, object_name) is None, "the head object is purged")
    crash_and_lose_second_journal(cluster)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert len(client.read_file("/.snap/daily/top/project/file")) == len(expected)


@pytest.mark.parametrize("has_gap", [True, False], ids=["gap", "control"])
def test_snapshot_behind_a_gap_in_the_table_events_is_restored_or_named(start_cluster, has_gap):
    cluster = start_pinned_cluster(start_cluster)
    with cluster.mount_client() as client:
        for name in ("monday", "tuesday"):
            client.mkdir(f"/top/project/.snap/{name}", 0o755)
    crash_and_lose_second_journal(cluster)
    (object_name,) = damage.list_journal_objects(cluster, 0)[1:]
    pool = cluster.open_pool(cluster.metadata_pool)
    if has_gap:
        name_offset = read_object(pool, object_name).index(b"monday")
        damage.overwrite_object(cluster, object_name, name_offset - 40, 80)
    assert b"tuesday" in read_object(pool, object_name)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        names = client.list_directory("/top/project/.snap")
    lost_paths = [record["path"] for record in cluster.read_audit_log() if record["code"] == "snapshot-lost"]
    assert (names, lost_paths) == (
        ([], ["/top/project/.snap/tuesday"]) if has_gap else (["monday", "tuesday"], [])
    )
