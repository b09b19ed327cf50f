"""The mount shows the newest mtime of a directory whose dirfrag the job has written."""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OLD_MTIME = 10**9


@pytest.mark.parametrize(
    "written_path", ["project/inbox/file", "other/file"], ids=["inside", "control-outside"]
)
def test_directory_mtime_survives_a_file_write(cluster, written_path):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
        client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
        client.make_directories("/other")
        client.write_file("/other/file")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/inbox/file").write_bytes(b"first")
        expected_mtime = (mount / "project/inbox").stat().st_mtime_ns
    assert expected_mtime > OLD_MTIME * 10**9
    cluster.run_nsrebuild("plan", "--yes", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        assert (mount / "project/inbox").stat().st_mtime_ns == expected_mtime
        (mount / written_path).write_bytes(b"second")

    with Mount(cluster) as mount:
        assert (mount / "project/inbox").stat().st_mtime_ns == expected_mtime


@pytest.mark.parametrize("is_flushed", [False, True], ids=["journaled", "control-flushed"])
def test_published_directory_mtime_includes_a_creation(cluster, is_flushed):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
        client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/inbox/file", b"data")
    if is_flushed:
        cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    with Mount(cluster) as mount:
        assert os.listdir(mount / "project/inbox") == ["file"]
        assert (mount / "project/inbox").stat().st_mtime > OLD_MTIME
