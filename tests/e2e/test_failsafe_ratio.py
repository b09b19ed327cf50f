"""The job and the mount add nothing to an OSD that is above osd_failsafe_full_ratio."""

import errno
import subprocess

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import read_omap
from harness.process import wait_until

STATE_POOL = "nsrebuild.cephfs"
JOB_NAMESPACE = "fs1.job1"


def set_osd_full(cluster, is_full):
    socket_path = cluster.directory / "run" / "osd.0.asok"
    cluster.run_tool("ceph", "daemon", socket_path, "injectfull", "failsafe" if is_full else "none")
    wait_until(
        lambda: all(
            ("full" in pool["flags_names"].split(",")) == is_full
            for pool in cluster.run_monitor_command("osd dump")["pools"]
        ),
        "the full flag of every pool changes",
    )


def test_osd_that_fills_during_the_scan_pauses_the_job(start_cluster):
    cluster = start_cluster(ranks=2, manager=True)
    faults.generate_damaged_filesystem(cluster, 4000)
    arguments = ("recover", "--yes", "--keep-offline")
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], *arguments)
    set_osd_full(cluster, True)
    names = set(cluster.list_objects(STATE_POOL, JOB_NAMESPACE))
    assert "pool is full" in faults.resume_until_exit(command, faults.EXIT_PAUSED)
    assert set(cluster.list_objects(STATE_POOL, JOB_NAMESPACE)) <= names
    set_osd_full(cluster, False)
    cluster.run_nsrebuild(*arguments)
    cluster.run_lab("check")


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_adds_no_key_to_a_full_osd(start_cluster):
    cluster = start_cluster(manager=True)
    with cluster.mount_client() as client:
        for path in ("/first/file", "/second/file"):
            client.make_directories(path.rpartition("/")[0])
            client.write_file(path, b"content")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    def list_modified_keys():
        keys = read_omap(cluster.open_pool(STATE_POOL, JOB_NAMESPACE), "recovery_control")
        return {key for key in keys if key.startswith("modified/")}

    with Mount(cluster, "--read-write") as mount:
        (mount / "first/file").rename(mount / "first/renamed")
        expected = list_modified_keys()
        set_osd_full(cluster, True)
        rename = subprocess.Popen(["mv", mount / "second/file", mount / "second/renamed"])
        wait_until(
            lambda: rename.poll() is not None or list_modified_keys() != expected,
            "the rename ends or writes",
            interval=0.5,
        )
        actual = list_modified_keys()
    rename.wait()
    assert expected and actual == expected


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_reports_a_full_state_pool(start_cluster):
    cluster = start_cluster(manager=True)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    def set_state_pool_full(is_full):
        set_osd_full(cluster, is_full)
        # The OSD answers only once it has the reader's OSD map.
        cluster.connect_rados().wait_for_latest_osdmap()
        cluster.open_pool(STATE_POOL, JOB_NAMESPACE).stat("recovery_control")

    with Mount(cluster, "--read-write") as mount:
        set_state_pool_full(True)
        with pytest.raises(OSError) as raised:
            (mount / "directory").mkdir()
        assert raised.value.errno == errno.ENOSPC
        set_state_pool_full(False)
        (mount / "directory").mkdir()
