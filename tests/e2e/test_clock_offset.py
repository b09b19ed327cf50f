"""A CephFS client whose clock is ahead of the other hosts' must not change the result."""

import os
import tempfile

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name, list_inode_objects, read_omap
from harness.process import BUILD_DIRECTORY, run_program, wait_until

with_offsets = pytest.mark.parametrize("offset_seconds", [3600, 0], ids=["ahead", "control-synchronized"])
EXPLICIT_MTIME = 1_000_000_000
PURGE_QUEUE_INODE = 0x500
CLOCK_SHIM_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE) time->tv_sec += OFFSET_SECONDS;
  return result;
}
"""


def mount_client_with_offset(cluster, offset_seconds):
    # The cluster's directory may be on a filesystem with `noexec`.
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory, pytest.MonkeyPatch.context() as patch:
        library_path = f"{directory}/libclock_shim.so"
        options = ("-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-o", library_path)
        run_program("c++", *options, "-x", "c++", "-", stdin_text=CLOCK_SHIM_SOURCE)
        patch.setenv("LD_PRELOAD", library_path)
        return cluster.mount_client()


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@with_offsets
def test_directory_keeps_the_mtime_that_the_mount_has_set(cluster, offset_seconds):
    with mount_client_with_offset(cluster, offset_seconds) as client:
        client.make_directories("/project")
        client.write_file("/project/file")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/new").touch()
        os.utime(mount / "project", (EXPLICIT_MTIME, EXPLICIT_MTIME))
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.lstat("/project").st_mtime.timestamp() == EXPLICIT_MTIME


@with_offsets
def test_peer_rename_replaces_a_deleted_directory(start_cluster, offset_seconds):
    cluster = start_cluster(ranks=2)
    client = mount_client_with_offset(cluster, offset_seconds)
    for path in ("/reference/current/old", "/build/staging/data/new"):
        client.make_directories(os.path.dirname(path))
        client.write_file(path, b"content")
    cluster.pin_directory(client, "/build/staging/data", 1)
    client.sync_fs()
    cluster.flush_journals()
    client.remove_tree("/reference/current")
    client.rename("/build/staging", "/reference/current")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    with cluster.mount_client() as reader:
        assert reader.list_directory("/reference/current") == ["data"]


@with_offsets
def test_replaced_file_of_a_stale_dentry_loses_its_name(cluster, offset_seconds):
    with mount_client_with_offset(cluster, offset_seconds) as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"old")
        directory = client.get_inode("/project")
    cluster.flush_journals()
    object_name = format_object_name(directory)
    stale_dentry = read_omap(cluster.open_pool(cluster.metadata_pool), object_name)["file_head"]
    with cluster.mount_client() as client:
        client.write_file("/project/temporary", b"new")
        client.rename("/project/temporary", "/project/file")
        new_inode = client.get_inode("/project/file")
    wait_until(lambda: len(cluster.list_objects(cluster.data_pool)) == 1, "the replaced file is purged")
    cluster.fail_flushed_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_objects(cluster, list_inode_objects(cluster, cluster.metadata_pool, PURGE_QUEUE_INODE))
    damage.set_omap_value(cluster, object_name, "file_head", stale_dentry)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/project/file"].inode == new_inode
