"""What the mount showed in lost+found stays readable while its job is replaced."""

import errno

import pytest

from harness.faults import resume_until_exit, start_until_logged
from harness.mount import Mount, is_fuse_accessible, snapshot_directory
from harness.tree import find_paths
from test_kept_writes_of_replaced_job import publish_directories

pytestmark = [
    pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse"),
    pytest.mark.parametrize("is_replaced", [True, False], ids=["restart", "control"]),
]


def crash_filesystem(cluster, client):
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


def test_file_that_left_a_removed_directory_has_one_name(start_cluster, is_replaced):
    cluster = start_cluster(conf={"mds_max_purge_files": 0})
    client = cluster.mount_client()
    for directory in ("/source/removed", "/target", "/intact"):
        client.make_directories(directory)
    client.write_file("/source/removed/file", b"content")
    inode = client.get_inode("/source/removed/file")
    client.sync_fs()
    cluster.flush_journals()
    client.rename("/source/removed/file", "/target/file")
    client.rmdir("/source/removed")
    crash_filesystem(cluster, client)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/source")
    with Mount(cluster, "--read-write") as mount:
        (mount / "intact/new_file").touch()
    if is_replaced:
        cluster.run_nsrebuild("plan", "--restart")

    with Mount(cluster) as mount:
        assert len(find_paths(snapshot_directory(mount.directory), inode)) == 1


def read_deleted_file(cluster):
    with Mount(cluster) as mount:
        (path,) = (mount / "lost+found/deleted").glob("*/*")
        return path.read_bytes()


def test_published_sparse_file_is_readable_once_there_is_a_plan(start_cluster, is_replaced):
    cluster = start_cluster(conf={"mds_max_purge_files": 0})
    client = cluster.mount_client()
    client.write_file("/file", b"data")
    client.truncate("/file", 8)
    client.sync_fs()
    cluster.flush_journals()
    client.unlink("/file")
    crash_filesystem(cluster, client)
    publish_directories(cluster, True)
    if is_replaced:
        command = start_until_logged(cluster, "phase scan:", "plan", "--restart")
        # Until the plan, the journal's deletion makes the hole look like purged data.
        with pytest.raises(OSError) as raised:
            read_deleted_file(cluster)
        assert raised.value.errno == errno.ESTALE
        resume_until_exit(command, 0)

    assert read_deleted_file(cluster) == b"data\0\0\0\0"
