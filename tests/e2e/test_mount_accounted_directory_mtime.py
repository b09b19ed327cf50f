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


@pytest.mark.parametrize("history", ["journaled", "unpublished", "later-chmod", "control-flushed"])
def test_published_directory_mtime_includes_a_creation(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
        client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/inbox/file", b"data")
        if history == "later-chmod":
            client.chmod("/project/inbox", 0o750)
    if history == "control-flushed":
        cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    if history != "unpublished":
        cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    with Mount(cluster) as mount:
        assert os.listdir(mount / "project/inbox") == ([] if history == "unpublished" else ["file"])
        assert (mount / "project/inbox").stat().st_mtime > OLD_MTIME


def test_root_mtime_includes_a_journaled_creation(cluster):
    with cluster.mount_client() as client:
        client.utime("/", (OLD_MTIME, OLD_MTIME))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/file")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")

    with Mount(cluster) as mount:
        assert (mount / ".").stat().st_mtime > OLD_MTIME


@pytest.mark.parametrize("uses_mount", [False, True], ids=["journaled", "mount"])
def test_directory_mtime_that_is_set_after_a_creation_stays(cluster, uses_mount):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/inbox/file", b"data")
        if not uses_mount:
            client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    if uses_mount:
        with Mount(cluster, "--read-write") as mount:
            os.utime(mount / "project/inbox", (OLD_MTIME, OLD_MTIME))

    with Mount(cluster) as mount:
        assert (mount / "project/inbox").stat().st_mtime == OLD_MTIME
