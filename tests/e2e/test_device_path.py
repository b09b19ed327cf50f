"""`auto` reads the devices of running OSDs, and takes the next path wherever it has a doubt."""

import grp
import os
import re
import select
import shutil
import signal
from pathlib import Path

import pytest

from harness import faults
from harness.process import E2E_DIRECTORY, NSREBUILD, run_program, wait_until
from harness.scan_paths import CLASS_CONF, IS_CLASS_SUPPORTED, PlanResult


@pytest.fixture
def cluster(start_cluster):
    """Its `expected` is the result of librados."""
    cluster = start_cluster(osds=2, conf=CLASS_CONF, device_access=True)
    faults.generate_damaged_filesystem(cluster, 2000)
    cluster.expected = PlanResult(cluster, "--scan-path", "agent").content
    return cluster


def list_readers(process):
    """Returns the process ids of the device readers of a running command."""
    readers = []
    try:
        for path in Path(f"/proc/{process.pid}/task").glob("*/children"):
            for child in path.read_text().split():
                if b"--device-reader" in Path("/proc", child, "cmdline").read_bytes():
                    readers.append(int(child))
    except (FileNotFoundError, ProcessLookupError):
        pass  # A thread or a child has ended.
    return readers


def are_all_threads_stopped(pid):
    """After SIGSTOP, each thread still finishes its system call."""
    try:
        stat_lines = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False  # A thread has ended.
    return {line.rpartition(")")[2].split()[0] for line in stat_lines} == {"T"}


def read_descriptor_flags(pid):
    """Returns the open flags by the target of each descriptor."""
    flags = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        text = Path(f"/proc/{pid}/fdinfo/{link.name}").read_text()
        flags[os.readlink(link)] = int(re.search(r"^flags:\s(\d+)", text, re.MULTILINE)[1], 8)
    return flags


def test_failure_of_a_reader_costs_only_a_fallback(cluster):
    for signal_number, reason in [(signal.SIGKILL, "reader_crashed"), (signal.SIGSTOP, "reader_stalled")]:
        command = faults.start_until_logged(cluster, "from the devices of osd.", "plan", "--restart")
        reader, *_ = wait_until(lambda: list_readers(command), "a reader runs")
        wait_until(lambda: "Seccomp:\t2" in Path(f"/proc/{reader}/status").read_text(), "it is confined")
        # The process id may be reused once the reader has ended.
        reader_descriptor = os.pidfd_open(reader)
        os.kill(reader, signal.SIGSTOP)
        wait_until(lambda: are_all_threads_stopped(reader), "it has stopped")
        flags = read_descriptor_flags(reader)
        (device_path,) = (target for target in flags if target.endswith("/block"))
        assert flags.pop(device_path) & (os.O_ACCMODE | os.O_DIRECT) == os.O_RDONLY | os.O_DIRECT
        assert all(target == "/dev/null" or target.startswith("socket:") for target in flags)
        os.kill(reader, signal_number)
        faults.resume_until_exit(command)

        job = cluster.query_nsrebuild("status")
        assert list(job["device_fallback_counts"]) == [reason]
        assert f"({reason})" in cluster.run_nsrebuild("status").stdout
        assert job["scan"]["device_decoded_object_count"] > 0
        assert (job["plan"], cluster.read_audit_log()) == cluster.expected[1:]
        assert select.select([reader_descriptor], [], [], 120)[0], "the reader has outlived the command"
        os.close(reader_descriptor)


def test_default_reads_only_the_current_devices_of_each_primary(cluster, tmp_path):
    result = PlanResult(cluster)
    result.assert_path_was_used("device", 0.95)
    assert result.content == cluster.expected

    for name in ("ceph_fsid", "whoami"):
        shutil.copy(cluster.directory / "osd.0" / name, tmp_path)
    (tmp_path / "block").symlink_to(cluster.directory / "osd.1/block")
    result = PlanResult(cluster, "--osd-directory", tmp_path)
    assert result.content == cluster.expected and 0 < result.device_fraction < 0.9
    assert list(result.fallback_counts) == ["no_access"]

    # The image has the OSD's ids and PG versions, so only the probe's log entry tells it from the OSD.
    cluster.save_checkpoint()
    result = PlanResult(cluster, "--osd-directory", cluster.directory / "checkpoint")
    assert result.content == cluster.expected and result.device_fraction == 0
    assert list(result.fallback_counts) == ["unproven_copy"]
    assert result.osd_fraction > 0.95 or not IS_CLASS_SUPPORTED


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a device to another user")
def test_unprivileged_process_needs_the_group_of_the_systemd_unit(cluster):
    drop_in = (E2E_DIRECTORY.parents[1] / "packaging/device-access.conf").read_text()
    assert "Capabilit" not in drop_in
    group_id = grp.getgrnam(re.search(r"^SupplementaryGroups=(\w+)$", drop_in, re.MULTILINE)[1]).gr_gid
    for path in cluster.directory.glob("osd.*/block"):
        shutil.chown(path, "ceph", "ceph")
        path.chmod(0o660)

    def run_plan(group_option):
        command = (NSREBUILD, "plan", "--fs", cluster.filesystem_name, "--restart")
        result = cluster.run_tool("setpriv", "--inh-caps=-all", "--bounding-set=-all", group_option, *command)
        assert "warning" not in result.stderr.lower()
        job = cluster.query_nsrebuild("status")
        assert (job["plan"], cluster.read_audit_log()) == cluster.expected[1:]
        return job

    job = run_plan("--clear-groups")
    assert job["device_fallback_counts"] == {"no_access": job["scan"]["listed_object_count"]}
    job = run_plan(f"--groups={group_id}")
    assert not job["device_fallback_counts"] and job["scan"]["device_decoded_object_count"] > 0


def test_explicit_memory_limit_includes_the_readers(cluster):
    """With a quarter of 256 MiB, the two OSDs take turns."""
    result = PlanResult(cluster, "--memory-limit", "256MiB")
    result.assert_path_was_used("device", 0.95)
    assert result.content == cluster.expected

    result = PlanResult(cluster, "--memory-limit", "128MiB")
    assert result.content == cluster.expected and list(result.fallback_counts) == ["memory_limit"]
    result = PlanResult(cluster, "--memory-limit", "128MiB", "--scan-path", "device")
    result.assert_path_was_used("device", 0.95)
    assert result.content == cluster.expected


def test_block_device_gives_the_same_plan(cluster, request):
    cluster.stop_daemons("osd.0")
    block, image = cluster.directory / "osd.0/block", cluster.directory / "block-image"
    block.rename(image)
    arguments = ("losetup", "--find", "--show", image)
    attached = shutil.which("losetup") and run_program(*arguments, expected_code=None)
    if not attached or attached.returncode != 0:
        pytest.skip("this user cannot attach a loop device")
    # The kernel detaches the device once the OSD has closed it.
    request.addfinalizer(lambda: run_program("losetup", "--detach", attached.stdout.strip()))
    block.symlink_to(attached.stdout.strip())
    cluster.start_daemons("osd.0")
    # The second plan must not see the first one's pages of the device.
    for _ in range(2):
        result = PlanResult(cluster)
        result.assert_path_was_used("device", 0.95)
        assert result.content == cluster.expected
