"""Agents read the devices of running OSDs, and take the next path for a copy that they cannot prove."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness import damage, faults
from harness.process import E2E_DIRECTORY, NSREBUILD, run_program, wait_until
from harness.scan_paths import (
    CLASS_CONF,
    IS_CLASS_SUPPORTED,
    PlanResult,
    build_damaged_tree,
    start_with_osd_down,
)

NOBODY_ID = 65534
SEPARATE_DEVICES_CONF = {
    "bluestore_block_db_create": "true",
    "bluestore_block_db_size": 512 << 20,
    "bluestore_block_wal_create": "true",
    "bluestore_block_wal_size": 256 << 20,
}


def generate_damaged_filesystem(cluster, object_count=4000):
    """Returns the result of the path `agent`."""
    faults.generate_damaged_filesystem(cluster, object_count)
    return PlanResult(cluster, "--scan-path", "agent").content


def read_digest(cluster, scan_path):
    report = cluster.query_nsrebuild("verify", "--scan-path", scan_path, expected_code=None)
    return report["digest"]


def list_readers(process):
    """Returns the process ids of the device readers of a running command."""
    tasks = Path(f"/proc/{process.pid}/task")
    readers = []
    try:
        for child in " ".join(path.read_text() for path in tasks.glob("*/children")).split():
            if b"--device-reader" in Path("/proc", child, "cmdline").read_bytes():
                readers.append(int(child))
    except (FileNotFoundError, ProcessLookupError):
        pass  # A thread or a child has ended.
    return readers


def read_descriptor_flags(pid):
    """Returns the open flags by the target of each descriptor."""
    flags = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        lines = Path(f"/proc/{pid}/fdinfo/{link.name}").read_text().splitlines()
        flags[os.readlink(link)] = int(next(line for line in lines if line.startswith("flags")).split()[1], 8)
    return flags


def test_all_paths_give_the_same_plan_and_digest(start_cluster):
    cluster = start_cluster(osds=3, conf={**CLASS_CONF, **SEPARATE_DEVICES_CONF, "mds_bal_split_size": 100})
    assert (cluster.directory / "osd.0/block.db").exists() and (
        cluster.directory / "osd.0/block.wal"
    ).exists()
    build_damaged_tree(cluster)
    cluster.save_checkpoint()
    plans, results = {}, {}
    for scan_path in ("device", "osd", "agent"):
        cluster.restore_checkpoint()
        plans[scan_path] = PlanResult(cluster, "--scan-path", scan_path)
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
        report = cluster.query_nsrebuild("verify", "--scan-path", scan_path)
        results[scan_path] = plans[scan_path].content, report
    assert results["device"] == results["osd"] == results["agent"]
    (totals, _, audit_log), report = results["device"]
    counts = totals["object_counts"]
    assert counts["snapshot_whiteout"] > 0 and audit_log and report["consistent"]

    # Whiteouts and objects with clones come from the devices too.
    deferred_count = sum(counts.get(kind, 0) for kind in ("base_inode", "journal_or_purge_queue", "table"))
    deferred_fraction = (deferred_count + counts.get("unrecognized", 0)) / totals["listed_object_count"]
    assert plans["device"].device_fraction == pytest.approx(1 - deferred_fraction)
    assert plans["osd"].osd_fraction > 0.8 if IS_CLASS_SUPPORTED else plans["osd"].osd_fraction == 0
    assert plans["osd"].device_fraction == plans["agent"].device_fraction == plans["agent"].osd_fraction == 0


def test_clones_of_moved_files_and_of_untrimmed_snapshots_give_the_same_plan(cluster):
    cluster.run_tool("ceph", "osd", "set", "nosnaptrim")
    with cluster.mount_client() as client:
        for snapshot in ("removed", "kept"):
            client.make_directories(f"/top/{snapshot}/nested")
            paths = [f"/top/{snapshot}/nested/{index}" for index in range(6)]
            for path in paths:
                client.write_file(path, b"old")
            client.sync_fs()
            cluster.flush_journals()
            client.mkdir(f"/top/{snapshot}/.snap/{snapshot}", 0o755)
            for index, path in enumerate(paths):
                client.write_file(path, b"new")
                client.rename(path, f"/top/{snapshot}-{index}") if index % 2 else client.unlink(path)
            client.sync_fs()
            cluster.flush_journals()
        client.rmdir("/top/removed/.snap/removed")
        lost_inodes = [client.get_inode(f"/top/{name}/nested") for name in ("removed", "kept")]
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *lost_inodes)
    expected = PlanResult(cluster, "--scan-path", "agent")
    actual = PlanResult(cluster, "--scan-path", "device")
    assert actual.content == expected.content and not actual.fallback_counts
    assert any(record["code"].startswith("snapshot") for record in actual.content[2])


@pytest.mark.parametrize(
    ("option", "value"), [("bluestore_rocksdb_cf", "false"), ("bluestore_debug_legacy_omap", "true")]
)
def test_devices_with_the_key_layouts_of_older_releases_give_the_same_plan(start_cluster, option, value):
    cluster = start_cluster(conf={option: value})
    expected = generate_damaged_filesystem(cluster)
    actual = PlanResult(cluster, "--scan-path", "device")
    assert actual.content == expected and actual.device_fraction > 0.98


def test_block_device_gives_the_same_plan(start_cluster, request):
    cluster = start_cluster()
    expected = generate_damaged_filesystem(cluster)
    cluster.stop_daemons("osd")
    block, image = cluster.directory / "osd.0/block", cluster.directory / "block-image"
    block.rename(image)
    attached = shutil.which("losetup") and run_program(
        "losetup", "--find", "--show", image, expected_code=None
    )
    if not attached or attached.returncode != 0:
        pytest.skip("this user cannot attach a loop device")
    # The kernel detaches the device once the OSD has closed it.
    request.addfinalizer(lambda: run_program("losetup", "--detach", attached.stdout.strip()))
    block.symlink_to(attached.stdout.strip())
    cluster.start_daemons("osd")
    # The second plan must not see the first one's pages of the device.
    for _ in range(2):
        actual = PlanResult(cluster, "--scan-path", "device")
        assert actual.content == expected and actual.device_fraction > 0.98


@pytest.mark.parametrize(
    ("signal_number", "reason"), [(signal.SIGKILL, "crashed"), (signal.SIGSTOP, "stalled")]
)
def test_failure_of_a_reader_costs_only_a_fallback(cluster, signal_number, reason):
    expected = generate_damaged_filesystem(cluster)
    command = faults.start_until_logged(
        cluster, "from the devices of osd.0", "plan", "--restart", "--scan-path", "device"
    )
    (reader,) = wait_until(lambda: list_readers(command), "the reader runs")
    wait_until(lambda: "Seccomp:\t2" in Path(f"/proc/{reader}/status").read_text(), "the reader is confined")
    os.kill(reader, signal.SIGSTOP)
    flags = read_descriptor_flags(reader)
    device_flags = flags.pop(str(cluster.directory / "osd.0/block"))
    assert device_flags & os.O_ACCMODE == os.O_RDONLY and device_flags & os.O_DIRECT
    assert all(target == "/dev/null" or target.startswith("socket:") for target in flags)
    os.kill(reader, signal_number)
    faults.resume_until_exit(command)

    job = cluster.query_nsrebuild("status")
    assert list(job["device_fallback_counts"]) == [f"reader_{reason}"]
    assert f"(reader_{reason})" in cluster.run_nsrebuild("status").stdout
    assert job["scan"]["device_decoded_object_count"] > 0, "the next reader reads the other PGs"
    assert (job["plan"], cluster.read_audit_log()) == expected[1:]
    assert not Path(f"/proc/{reader}/exe").exists()


def test_earlier_image_of_the_osd_is_rejected(cluster):
    """The image has the OSD's ids and PG versions, so only the probe's log entry tells it from the OSD."""
    expected = generate_damaged_filesystem(cluster)
    cluster.save_checkpoint()
    actual = PlanResult(cluster, "--osd-directory", cluster.directory / "checkpoint", "--scan-path", "auto")
    assert actual.content == expected and actual.device_fraction == 0
    assert list(actual.fallback_counts) == ["unproven_copy"]


def test_device_of_another_osd_is_rejected(start_cluster, tmp_path):
    cluster = start_cluster(osds=2)
    expected = generate_damaged_filesystem(cluster)
    for name in ("ceph_fsid", "whoami"):
        shutil.copy(cluster.directory / "osd.0" / name, tmp_path)
    (tmp_path / "block").symlink_to(cluster.directory / "osd.1/block")
    actual = PlanResult(cluster, "--osd-directory", tmp_path, "--scan-path", "auto")
    assert actual.content == expected and 0 < actual.device_fraction < 0.9
    assert list(actual.fallback_counts) == ["no_access"]


def test_primary_that_has_not_recovered_is_rejected(start_cluster):
    cluster = start_with_osd_down(start_cluster)
    expected = generate_damaged_filesystem(cluster, 400)
    cluster.start_daemons("osd.0")
    actual = PlanResult(cluster, "--scan-path", "device")
    assert actual.content == expected and actual.device_fraction > 0
    assert list(actual.fallback_counts) == ["incomplete_copy"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a device to another user")
def test_unprivileged_process_needs_the_capability_of_the_systemd_unit(cluster):
    expected = generate_damaged_filesystem(cluster)
    os.chown(cluster.directory / "osd.0/block", NOBODY_ID, NOBODY_ID)
    (cluster.directory / "osd.0/block").chmod(0o660)
    drop_in = (E2E_DIRECTORY.parents[1] / "packaging/device-access.conf").read_text()
    capability = re.search(r"^AmbientCapabilities=CAP_(\w+)$", drop_in, re.MULTILINE)[1].lower()

    def run_plan(capabilities):
        command = (NSREBUILD, "plan", "--fs", cluster.filesystem_name, "--restart", "--scan-path", "auto")
        result = cluster.run_tool("setpriv", "--inh-caps=-all", f"--bounding-set={capabilities}", *command)
        job = cluster.query_nsrebuild("status")
        assert (job["plan"], cluster.read_audit_log()) == expected[1:]
        return job, result.stderr

    job, messages = run_plan("-all")
    assert job["device_fallback_counts"] == {"no_access": job["scan"]["listed_object_count"]}
    assert "warning" not in messages.lower() and "no access on 1 of 1 storage servers" in messages
    job, messages = run_plan(f"-all,+{capability}")
    assert not job["device_fallback_counts"] and job["scan"]["device_decoded_object_count"] > 0
    assert "no access" not in messages


def test_altered_replicas_do_not_change_the_result(start_cluster, tmp_path):
    """OSD 1 is the primary of no PG. It loses one object, and a second one gets the first's backtrace."""
    cluster = start_cluster(osds=2, replicas=2)
    cluster.run_tool("ceph", "osd", "primary-affinity", 1, 0)
    expected = generate_damaged_filesystem(cluster, 400)
    digest = read_digest(cluster, "agent")
    removed, altered, *_ = (
        name for name in cluster.list_objects(cluster.data_pool) if name.endswith(".00000000")
    )
    (tmp_path / "parent").write_bytes(cluster.open_pool(cluster.data_pool).get_xattr(removed, "parent"))
    cluster.stop_daemons("osd.1")
    tool = ("ceph-objectstore-tool", "--no-mon-config", "--data-path", cluster.directory / "osd.1")
    cluster.run_tool(*tool, removed, "remove")
    cluster.run_tool(*tool, altered, "set-attr", "_parent", tmp_path / "parent")
    cluster.start_daemons("osd.1")
    actual = PlanResult(cluster, "--scan-path", "device")
    assert actual.content == expected and actual.device_fraction > 0.9
    assert read_digest(cluster, "device") == digest


def test_devices_give_the_stat_of_every_object(cluster):
    """Without a dentry, a file's mtime is the newest of its objects'."""
    object_count = 40
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        for index in range(object_count):
            client.write_file("/lost/file", b"data", offset=index << 22)
        inode = client.get_inode("/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    damage.delete_journal(cluster, 0)

    def count_planner_reads():
        stages = cluster.query_nsrebuild("status")["stages"]
        counts = [
            stage["operations"] for stage in stages if stage["phase"] == "resolve" and stage["operations"]
        ]
        return sum(count["local"] + count["remote"] - count["writes"] for count in counts)

    expected = PlanResult(cluster, "--scan-path", "agent")
    agent_read_count = count_planner_reads()
    assert PlanResult(cluster, "--scan-path", "device").content == expected.content
    assert count_planner_reads() <= agent_read_count - object_count // 2


def test_osds_take_turns_under_low_limits(start_cluster):
    cluster = start_cluster(osds=3)
    expected = generate_damaged_filesystem(cluster)
    cluster.start_nsrebuild("agent", "--threads", 3, "--memory-limit", "128MiB", "--max-device-rate", "64MiB")
    actual = PlanResult(cluster, "--scan-path", "device", "--memory-limit", "128MiB")
    assert actual.content == expected and actual.device_fraction > 0.98
