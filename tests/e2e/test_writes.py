"""Writes to the filesystem's pools: from a paused process, in a deep tree, in full pools and per subtree."""

import errno
import os
import signal
import subprocess

import pytest
import rados

from cases import flush_changes
from harness import checks, damage, faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until

requires_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

MIB = 1 << 20
OBJECT_SIZE = 4 * MIB
# The path exceeds PATH_MAX, so this changes the working directory one name at a time.
WRITE_DEEP_FILE = """
import os, pathlib, sys
for name in sys.argv[1:]:
    os.chdir(name)
pathlib.Path("deep").write_bytes(b"text")
"""


def make_stop_environment(object_name):
    """A process with this environment stops between its precondition check and its write to the object."""
    return {
        **faults.SHIM_ENVIRONMENT,
        "FAULT_STOP_AT": f"starting with {object_name}",
        "SPDLOG_LEVEL": "debug",
    }


def pause_at_removal(cluster, process, object_name):
    """Stops `process` just before it removes the data object or, at the latest, just after that."""

    def has_reached_removal():
        try:
            cluster.open_pool(cluster.data_pool).stat(object_name)
        except rados.ObjectNotFound:
            return True
        return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG)

    wait_until(has_reached_removal, f"the truncation reaches {object_name}", interval=0.001)
    process.send_signal(signal.SIGSTOP)


@requires_fuse
def test_paused_replay_of_a_truncation_keeps_later_data(cluster, monkeypatch):
    offsets = [index * OBJECT_SIZE for index in (1024, 1536, 2047, 3071, 6000)]
    with cluster.mount_client() as client:
        for offset in offsets:
            client.write_file("/sparse", b"old", offset)
        first_object = format_object_name(client.get_inode("/sparse"), 1024)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    environment = make_stop_environment(first_object)
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "environment", {**cluster.environment, **environment})
        mount = Mount(cluster, "--read-write")
    with mount:
        truncation = subprocess.Popen(["truncate", "--size", "0", mount / "sparse"])
        pause_at_removal(cluster, mount.process, first_object)
    # The mount may have acknowledged the truncation before it removed any object.
    truncation.wait(timeout=60)
    # The replay starts with the same object.
    assert first_object in cluster.list_objects(cluster.data_pool)

    publisher = cluster.start_nsrebuild("publish", "--yes", environment=environment)
    pause_at_removal(cluster, publisher, first_object)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/sparse") == b""
        assert first_object not in cluster.list_objects(cluster.data_pool)
        for offset in offsets:
            client.write_file("/sparse", b"new", offset)
        client.sync_fs()
    faults.resume_until_exit(publisher)
    with cluster.mount_client() as client:
        assert [client.read_file("/sparse", offset, 3) for offset in offsets] == [b"new"] * len(offsets)
    checks.assert_scrub_clean(cluster)


@requires_fuse
def test_reopening_after_a_write_below_thousands_of_directories(cluster):
    depth = 2600
    cluster.run_lab("generate", "--files", 21_000, "--directory-percent", 50, "--chain-depth", depth)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        search = ["-mindepth", depth, "-type", "d", "-printf", "%P", "-quit"]
        names = cluster.run_tool("find", mount.directory, *search).stdout.split("/")
        assert len(names) == depth
        cluster.run_tool("/usr/bin/python3", "-c", WRITE_DEEP_FILE, mount.directory, *names)
        initial_byte_count = mount.directory.stat().st_size
    # A stock client needs minutes to walk this path, so `verify` checks the directories on it.
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("verify")
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert int(client.getxattr("/", "ceph.dir.rbytes")) == initial_byte_count + len(b"text")
    checks.assert_no_mds_damage(cluster)


def is_pool_full(cluster, pool_name):
    pools = cluster.run_monitor_command("osd dump")["pools"]
    return any(pool["pool_name"] == pool_name and "full" in pool["flags_names"] for pool in pools)


@pytest.fixture
def full_cluster(start_cluster):
    """The data pool is over its quota. /empty has no object yet, and an unlinked file awaits its purge."""
    cluster = start_cluster(manager=True)
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        client.make_directories("/healthy")
        client.write_file("/large", bytes(12 * MIB))
        flush_changes(cluster, client)
        client.write_file("/empty")
        client.unlink("/large")
        client.sync_fs()
    cluster.run_tool("ceph", "osd", "pool", "set-quota", cluster.data_pool, "max_bytes", 8 * MIB)
    wait_until(lambda: is_pool_full(cluster, cluster.data_pool), "the data pool is full", interval=0.5)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return cluster


def test_recovery_with_a_data_pool_at_its_quota(full_cluster):
    cluster = full_cluster
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.list_directory("/") == ["empty", "healthy", "lost+found"]
        client.remove_tree("/lost+found")
    cluster.wait_until_purged()
    wait_until(lambda: not is_pool_full(cluster, cluster.data_pool), "the purge frees the pool", interval=0.5)
    checks.assert_scrub_clean(cluster)


@requires_fuse
def test_quota_limits_only_the_file_data_of_a_mount(full_cluster):
    cluster = full_cluster
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        with pytest.raises(OSError) as raised:
            (mount / "healthy/file").write_bytes(b"text")
        assert raised.value.errno == errno.EDQUOT
        (mount / "healthy/file").unlink()
        (mount / "healthy/empty").touch()
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.list_directory("/healthy") == ["empty"]


@requires_fuse
def test_subtree_below_a_rebuilt_top_level_directory_is_published_alone(cluster):
    directories = ["/projects/urgent/lost", "/projects/other", "/home/user"]
    with cluster.mount_client() as client:
        for directory in directories:
            client.make_directories(directory)
            client.write_file(f"{directory}/file", b"text")
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/"].inode, "projects")
    damage.delete_dirfrags(cluster, *(tree[path].inode for path in ["/projects", *directories]))
    cluster.run_nsrebuild("plan")

    outcome = cluster.run_nsrebuild("publish", "--yes", "--subtree", "/projects/urgent").stdout

    fenced = [entry["path"] for entry in cluster.query_nsrebuild("status")["fenced"]]
    assert fenced == ["/home/user", "/projects/other"]
    assert (
        "Published 2 directories at or below /projects/urgent. Also published 2 of its ancestors" in outcome
    )
    with Mount(cluster, "--read-write") as mount:
        assert sorted(os.listdir(mount / "projects")) == ["other", "urgent"]
        (mount / "projects/urgent/lost/result").write_text("result")
        for operation in (os.listdir, os.rmdir, lambda path: (path / "new").touch()):
            with pytest.raises(OSError) as raised:
                operation(mount / "projects/other")
            assert raised.value.errno in (errno.EIO, errno.EROFS)
    cluster.recover_filesystem()
    assert checks.assert_usable(cluster).keys() == tree.keys() | {"/projects/urgent/lost/result"}
