"""The mount stores the writes to an open file by itself, and reports each one that it loses to fsync."""

import contextlib
import errno
import os
import signal
import subprocess
import time

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

FIRST_RECORD, SECOND_RECORD = b"first record\n", b"second record\n"
# The writer is another process, because the exec of a child flushes each descriptor that it has inherited.
WRITER_SCRIPT = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
os.write(descriptor, {FIRST_RECORD!r})
print("written", flush=True)
sys.stdin.read()
"""


def plan_recovery(cluster):
    with cluster.mount_client() as client:
        client.write_file("/other", b"It counts toward a quota.")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    return cluster


@contextlib.contextmanager
def write_open_file(path):
    """Yields after write(2) has returned. The file is still open."""
    command_line = ["/usr/bin/python3", "-c", WRITER_SCRIPT, path]
    with subprocess.Popen(command_line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"written\n"
        yield


def wait_for_content(path, content):
    wait_until(lambda: path.exists() and path.read_bytes() == content, f"{path} has the content {content}")


def read_after_reopening(cluster, path):
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        return client.read_file(path)


def set_quota(cluster, object_count):
    """Starts no child process, whose exec would flush the test's open files."""
    cluster.run_monitor_command(
        "osd pool set-quota", pool=cluster.data_pool, field="max_objects", val=str(object_count)
    )

    def has_expected_flag():
        pools = cluster.run_monitor_command("osd pool ls", detail="detail")
        return any("full" in pool["flags_names"] for pool in pools) == bool(object_count)

    wait_until(has_expected_flag, "the full flag changes", interval=1)
    time.sleep(3)


def test_other_mount_and_reopening_see_a_write_to_an_open_file(cluster):
    plan_recovery(cluster)
    with Mount(cluster, "--read-write") as mount, write_open_file(mount / "log"):
        with Mount(cluster) as reading_mount:
            wait_for_content(reading_mount / "log", FIRST_RECORD)
        assert read_after_reopening(cluster, "/log") == FIRST_RECORD


def test_sigterm_stores_a_write_to_an_open_file(cluster):
    plan_recovery(cluster)
    with Mount(cluster, "--read-write") as mount, write_open_file(mount / "log"):
        mount.process.send_signal(signal.SIGTERM)
        assert mount.process.wait(timeout=120) == 0
    assert read_after_reopening(cluster, "/log") == FIRST_RECORD


def test_write_back_waits_for_space_and_sigterm_reports_a_loss(start_cluster):
    cluster = plan_recovery(start_cluster(manager=True))
    with Mount(cluster, "--read-write") as mount, Mount(cluster) as reading_mount:
        for name in ("stored", "lost"):
            (mount / name).touch()
        set_quota(cluster, 1)
        with write_open_file(mount / "stored"):
            time.sleep(3)
            set_quota(cluster, 0)
            wait_for_content(reading_mount / "stored", FIRST_RECORD)
        set_quota(cluster, 1)
        inode = (mount / "lost").stat().st_ino
        with write_open_file(mount / "lost"):
            mount.process.send_signal(signal.SIGTERM)
            assert mount.process.wait(timeout=120) == 1
        assert f"could not be stored: inodes {inode:#x}" in mount.read_log()


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def test_fsync_reports_a_loss_that_an_unchecked_close_has_caused(start_cluster):
    cluster = plan_recovery(start_cluster(manager=True))
    with Mount(cluster, "--read-write") as mount:
        descriptors = {
            name: os.open(mount / name, os.O_WRONLY | os.O_CREAT, 0o644)
            for name in ("synced", "written", "closed", "emptied", "unchanged")
        }
        set_quota(cluster, 1)
        for name in descriptors.keys() - {"unchanged"}:
            os.write(descriptors[name], FIRST_RECORD)
        subprocess.run(["true"], check=True)
        set_quota(cluster, 0)

        assert get_errno(os.fsync, descriptors["unchanged"]) == 0
        assert get_errno(os.fsync, descriptors["synced"]) == errno.EDQUOT
        assert get_errno(os.write, descriptors["written"], SECOND_RECORD) == errno.EDQUOT
        assert get_errno(os.fsync, descriptors["written"]) == errno.EDQUOT
        for name, flags, expected_errno in (("closed", 0, errno.EDQUOT), ("emptied", os.O_TRUNC, 0)):
            assert get_errno(os.close, descriptors[name]) == errno.EDQUOT
            os.close(os.open(mount / name, os.O_WRONLY | flags))
            descriptors[name] = os.open(mount / name, os.O_WRONLY)
            assert get_errno(os.fsync, descriptors[name]) == expected_errno
        for descriptor in descriptors.values():
            os.pwrite(descriptor, SECOND_RECORD, 0)
            os.fsync(descriptor)
            os.close(descriptor)
    assert read_after_reopening(cluster, "/synced") == SECOND_RECORD
