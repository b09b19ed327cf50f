"""A crash with intact journals makes a snapshot uncertain only if a file in it may have lost its data."""

import os

import pytest

from harness.objects import format_object_name
from test_snapshots import list_finding_paths

SNAPSHOT = "/project/.snap/daily"
SIZE = 4096


def recover_crashed_filesystem(cluster):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()


@pytest.mark.parametrize("history", ["sparse", "lost-object", "control"])
def test_snapshot_is_uncertain_only_if_a_new_file_has_no_object(cluster, history):
    """A hole and a lost object leave the same evidence."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"" if history == "sparse" else b"data")
        client.truncate("/project/file", SIZE)
        client.sync_fs()
        client.mkdir(SNAPSHOT, 0o755)
        object_name = format_object_name(client.get_inode("/project/file"))
    if history == "lost-object":
        cluster.open_pool(cluster.data_pool).remove_object(object_name)

    recover_crashed_filesystem(cluster)

    has_object = history == "control"
    with cluster.mount_client() as client:
        assert client.read_file(f"{SNAPSHOT}/file") == (b"data" if has_object else b"").ljust(SIZE, b"\0")
    assert list_finding_paths(cluster, "data-uncertain") == ([] if has_object else ["/project/file"])
    assert list_finding_paths(cluster, "snapshot-uncertain") == ([] if has_object else [SNAPSHOT])


def test_later_backtrace_of_an_open_file_leaves_its_snapshot_certain(cluster):
    client = cluster.mount_client()
    client.make_directories("/project")
    descriptor = client.open("/project/output", os.O_CREAT | os.O_WRONLY, 0o644)
    client.write(descriptor, b"content", 0)
    client.fsync(descriptor, False)
    client.sync_fs()
    expected = client.snapshot_tree("/project")["/project/output"]
    client.mkdir(SNAPSHOT, 0o755)
    client.sync_fs()
    cluster.flush_journals()  # The backtrace raises the mtime of object 0.

    recover_crashed_filesystem(cluster)

    assert cluster.snapshot_tree(SNAPSHOT)[f"{SNAPSHOT}/output"] == expected
    assert list_finding_paths(cluster, "mtime-uncertain") == ["/project/output"]
    assert list_finding_paths(cluster, "snapshot-uncertain") == []
