"""All scan paths give the same result, and librados replaces an object class that is unusable."""

import json
import os
import random
import re
import shutil
from pathlib import Path

import pytest
import rados

from harness import damage, faults
from harness.feature_workload import RADOS_NAMESPACES
from harness.objects import format_object_name
from harness.pgs import stop_osd
from harness.process import run_program, wait_until
from harness.scan_paths import CLASS_CONF, IS_CLASS_SUPPORTED, SCAN_PATHS, PlanResult, run_plan
from harness.scenario import SHORT_INTERVAL_CONF
from harness.workload import FRAGMENTING_CONF
from test_feature_workload import QuiescentScenario
from test_runbook import configure_keyrings, run_section
from test_snapshot_evidence import has_queued_removal
from test_trimming_after_pg_merge import count_clones

SEPARATE_DEVICES_CONF = {
    "bluestore_block_db_create": "true",
    "bluestore_block_db_size": 512 << 20,
    "bluestore_block_wal_create": "true",
    "bluestore_block_wal_size": 256 << 20,
}
REFUSAL_MESSAGE = "class nsrebuild is disabled"


@pytest.fixture
def start_class_cluster(start_cluster):
    def start_with_class(conf=None, **parameters):
        cluster = start_cluster(conf={**CLASS_CONF, **(conf or {})}, device_access=True, **parameters)
        is_enabled = REFUSAL_MESSAGE not in read_osd_log(cluster, 0)
        assert is_enabled == IS_CLASS_SUPPORTED, "journal/osd-scan.md tells how to add a build of ceph-osd"
        return cluster

    return start_with_class


def read_osd_log(cluster, osd_id):
    return (cluster.directory / "log" / f"osd.{osd_id}.log").read_text(errors="replace")


def assert_devices_give_plan(cluster, expected, min_fraction):
    result = PlanResult(cluster, "--scan-path", "device")
    result.assert_path_was_used("device", min_fraction)
    assert result.content == expected


def create_erasure_coded_pool(cluster, name):
    cluster.run_tool(
        "ceph", "osd", "erasure-code-profile", "set", "ec", "k=2", "m=1", "crush-failure-domain=osd"
    )
    cluster.run_tool("ceph", "osd", "pool", "create", name, 4, 4, "erasure", "ec")
    cluster.run_tool("ceph", "osd", "pool", "set", name, "allow_ec_overwrites", "true")


def build_damaged_tree(cluster):
    """Uses an erasure-coded pool, a RADOS namespace, truncations, fragments, clones and whiteouts."""
    create_erasure_coded_pool(cluster, "ec")
    cluster.run_tool("ceph", "fs", "add_data_pool", cluster.filesystem_name, "ec")
    directories = ["/plain", "/erasure", "/namespaced", "/snapshotted", "/large"]
    with cluster.mount_client() as client:
        for directory in directories:
            client.make_directories(directory)
        client.setxattr("/erasure", "ceph.dir.layout.pool", b"ec", 0)
        client.setxattr("/namespaced", "ceph.dir.layout.pool_namespace", b"project", 0)
        for directory in directories:
            for index in range(300 if directory == "/large" else 20):
                client.write_file(f"{directory}/{index}", b"data" * index, offset=(index % 3) * (3 << 20))
        client.truncate("/plain/3", 5)
        client.sync_fs()
        cluster.flush_journals()
        client.mkdir("/snapshotted/.snap/first", 0o755)
        for index in range(10):
            client.unlink(f"/snapshotted/{index}")
            client.write_file(f"/snapshotted/{index + 10}", b"new")
        lost_directories = [client.get_inode(directory) for directory in directories[:3]]
    cluster.flush_journals()

    def has_whiteouts():
        cluster.flush_journals()
        return cluster.run_mds_command(0, "perf dump")["purge_queue"]["pq_executed"] > 0

    wait_until(has_whiteouts, "the data of the unlinked files is purged")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, *lost_directories)


def count_whiteouts(cluster):
    """Counts each object 0 that librados lists and cannot stat."""
    whiteout_count = 0
    for pool in cluster.list_data_pools():
        for namespace in set(RADOS_NAMESPACES):
            for name in cluster.list_objects(pool, namespace):
                try:
                    cluster.open_pool(pool, namespace).stat(name)
                except rados.ObjectNotFound:
                    whiteout_count += name.endswith(".00000000")
    return whiteout_count


class PurgingScenario(QuiescentScenario):
    """The rounds can end before any rank has purged a file. This flushes no journal after them."""

    def run_rounds(self, client):
        super().run_rounds(client)
        # Otherwise the scan paths could find the removed snapshots in different stages of trimming.
        self.cluster.run_monitor_command("osd set", key="nosnaptrim")
        self.cluster.connect_rados().wait_for_latest_osdmap()
        wait_until(lambda: count_whiteouts(self.cluster), "a file of a snapshot is purged")


def compare_repairs(cluster, min_fraction, *arguments):
    """Repairs the checkpoint on each path. Returns the common audit log."""
    whiteout_count = count_whiteouts(cluster)
    assert whiteout_count > 0
    results = {}
    for scan_path in SCAN_PATHS:
        if results:
            cluster.restore_checkpoint()
        plan = PlanResult(cluster, "--scan-path", scan_path, *arguments)
        plan.assert_path_was_used(scan_path, min_fraction)
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline", *arguments)
        report = cluster.query_nsrebuild("verify", "--scan-path", scan_path, *arguments)
        results[scan_path] = plan.content, report
    assert results["device"] == results["osd"] == results["agent"]
    (totals, _, audit_log), report = results["agent"]
    assert totals["object_counts"]["snapshot_whiteout"] == whiteout_count and report["consistent"]
    return audit_log


def test_all_paths_give_the_same_plan_and_tree(start_class_cluster):
    cluster = start_class_cluster(osds=3, conf={"mds_bal_split_size": 100, **SEPARATE_DEVICES_CONF})
    assert all((cluster.directory / "osd.0" / name).exists() for name in ("block.db", "block.wal"))
    build_damaged_tree(cluster)
    cluster.save_checkpoint()
    assert compare_repairs(cluster, 0.8)


def test_all_paths_agree_on_the_feature_workload_under_the_runbooks_key(start_class_cluster):
    conf = FRAGMENTING_CONF | SHORT_INTERVAL_CONF
    cluster = start_class_cluster(ranks=3, osds=3, cephx=True, conf=conf)
    configure_keyrings(cluster)
    create_erasure_coded_pool(cluster, "third_data")
    scenario = PurgingScenario(cluster, random.Random(1), ["snapshots", "layouts", "open files"], 3)
    scenario.run_until_crash()
    assert cluster.list_objects("third_data")
    damage.delete_journal(cluster, 1)
    dirfrags = [name for name in cluster.list_objects(cluster.metadata_pool) if re.match(r"\w{11}\.", name)]
    for name in dirfrags[::4]:
        cluster.open_pool(cluster.metadata_pool).remove_object(name)
    run_section(cluster, "Create the keys")
    cluster.save_checkpoint()
    audit_log = compare_repairs(cluster, 0.3, "--id", "nsrebuild")
    assert any(record["code"].startswith("snapshot") for record in audit_log)


def test_clones_of_moved_files_and_of_untrimmed_snapshots_give_the_same_plan(start_class_cluster):
    cluster = start_class_cluster()
    cluster.run_monitor_command("osd set", key="nosnaptrim")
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
    device, osd, agent = (PlanResult(cluster, "--scan-path", scan_path) for scan_path in SCAN_PATHS)
    device.assert_path_was_used("device", 0.5)
    assert device.content == osd.content == agent.content
    assert any(record["code"].startswith("snapshot") for record in agent.content[2])


@pytest.mark.parametrize("scan_path", SCAN_PATHS)
def test_change_of_a_last_object_is_named_despite_snapshot_trimming(start_class_cluster, scan_path):
    """Only the recorded version of a later data object shows these changes."""
    cluster = start_class_cluster()
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/cloned", b"one", offset=4 << 20)
        client.sync_fs()
        client.mkdir("/project/.snap/daily", 0o755)
        for path in ("/project/cloned", "/uncloned"):
            client.write_file(path, b"two", offset=4 << 20)
        client.sync_fs()
        client.rmdir("/project/.snap/daily")
        cloned, uncloned = (
            format_object_name(client.get_inode(path), 1) for path in ("/project/cloned", "/uncloned")
        )
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)

    def read_refusal():
        return cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr

    PlanResult(cluster, "--scan-path", scan_path).assert_path_was_used(scan_path, 0.3)
    pool.remove_object(uncloned)
    assert f"removed object {uncloned}" in read_refusal()

    run_plan(cluster, scan_path)
    pool.append(cloned, b" and three")
    assert count_clones(cluster, cloned) == 1
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: count_clones(cluster, cloned) == 0, "the clone is trimmed")
    assert f"written object {cloned}" in read_refusal()


@pytest.mark.parametrize(
    ("option", "value", "reads_dirfrags"),
    [("bluestore_rocksdb_cf", "false", True), ("bluestore_debug_legacy_omap", "true", False)],
)
def test_osds_with_the_key_layouts_of_older_releases_give_the_same_plan(
    start_class_cluster, option, value, reads_dirfrags
):
    cluster = start_class_cluster(conf={option: value})
    cluster.run_lab("generate", "--objects", 10000)
    cluster.run_lab("damage")
    fraction, actual = run_plan(cluster, "osd")
    assert actual == run_plan(cluster, "agent")[1]
    if IS_CLASS_SUPPORTED:
        assert fraction > 0.99 if reads_dirfrags else 0.9 < fraction < 0.96
    assert_devices_give_plan(cluster, actual, 0.99)


def test_all_paths_list_objects_with_unusual_keys(start_class_cluster):
    """BlueStore escapes these names, and stores a fragmented object's extent map under further keys."""
    cluster = start_class_cluster()
    cluster.run_lab("generate", "--objects", 1000)
    for namespace in ("", "a!b#c~ é"):
        pool = cluster.open_pool(cluster.data_pool, namespace)
        for name in ("!#~", "é = <x", "1ffffffff00.00000000"):
            pool.write_full(name, b"data")
        for index in range(200):
            pool.write("1ffffffff01.00000000", b"data", index << 14)
    fraction, actual = run_plan(cluster, "osd")
    assert actual == run_plan(cluster, "agent")[1]
    if IS_CLASS_SUPPORTED:
        assert fraction > 0.9
    assert_devices_give_plan(cluster, actual, 0.9)


def write_untested_osd(directory):
    """Copies ceph-osd into `directory` with another build id."""
    original = Path(shutil.which("ceph-osd"))
    build_id = bytes.fromhex(re.search(r"Build ID: (\w+)", run_program("readelf", "-n", original).stdout)[1])
    (directory / "ceph-osd").write_bytes(original.read_bytes().replace(build_id, bytes(len(build_id))))
    (directory / "ceph-osd").chmod(0o755)


def test_agent_reads_the_pgs_of_osds_that_lack_or_refuse_the_class(start_class_cluster, tmp_path):
    cluster = start_class_cluster(osds=3, pgs=16)
    cluster.run_lab("generate", "--objects", 10000)
    cluster.run_lab("damage")
    full_fraction, expected = run_plan(cluster, "osd")

    with cluster.conf_path.open("a") as conf_file:
        conf_file.write("\n[osd.1]\nosd_class_load_list = cephfs\n")
    cluster.stop_daemons("osd.1")
    cluster.start_daemons("osd.1")
    partial_fraction, actual = run_plan(cluster, "osd")
    assert actual == expected

    write_untested_osd(tmp_path)
    cluster.environment["PATH"] = f"{tmp_path}:{os.environ['PATH']}"
    cluster.stop_daemons("osd.2")
    cluster.start_daemons("osd.2")
    lowest_fraction, actual = run_plan(cluster, "osd")
    assert actual == expected
    assert REFUSAL_MESSAGE in read_osd_log(cluster, 2)
    if IS_CLASS_SUPPORTED:
        assert 0 < lowest_fraction < partial_fraction < 0.99 < full_fraction


@pytest.mark.parametrize("scan_path", ["osd", "device"])
def test_objects_that_a_primary_has_not_recovered_are_not_missed(start_class_cluster, scan_path):
    """OSD 0 returns as a primary before it has the objects that were written while it was down."""
    conf = {
        "osd_pool_default_min_size": 1,
        "osd_async_recovery_min_cost": 10**6,
        "osd_recovery_delay_start": 3600,
    }
    cluster = start_class_cluster(osds=2, replicas=2, conf=conf)
    stop_osd(cluster, 0)
    cluster.run_lab("generate", "--objects", 400)
    expected = cluster.query_nsrebuild("verify", "--scan-path", "agent")
    cluster.start_daemons("osd.0")
    result = cluster.run_nsrebuild("verify", "--format", "json", "--scan-path", scan_path)
    assert json.loads(result.stdout) == expected
    assert ("takes the next scan path" in result.stderr) == (scan_path == "device")


def test_osd_survives_the_overwriting_of_the_class_file(start_class_cluster, tmp_path):
    library_path = CLASS_CONF["osd_class_dir"] / "libcls_nsrebuild.so"
    directory = shutil.copytree(library_path.parent, tmp_path / "classes", symlinks=True)
    cluster = start_class_cluster(conf={"osd_class_dir": directory})
    cluster.run_lab("generate", "--objects", 2000)
    expected = run_plan(cluster, "osd")
    assert expected[0] > 0.8 or not IS_CLASS_SUPPORTED
    shutil.copyfile(library_path, directory / library_path.name)  # It truncates the file, as `cp` does.
    cluster.run_nsrebuild("verify", "--scan-path", "osd", timeout=60)
    assert run_plan(cluster, "osd") == expected
