"""The object class and the agent read the same evidence, and the agent replaces a class that is unusable."""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.process import BUILD_DIRECTORY, get_ceph_major_version, run_program, wait_until
from test_snapshot_evidence import has_queued_removal
from test_trimming_after_pg_merge import count_clones

CLASS_CONF = {
    "osd_class_dir": BUILD_DIRECTORY / "rados-classes",
    "osd_class_load_list": "*",
    "osd_class_default_list": "*",
}
REFUSAL_MESSAGE = "class nsrebuild is disabled"
# On any other release the class must disable itself, and the tests check the fallback's result.
IS_CLASS_SUPPORTED = get_ceph_major_version() == 16


@pytest.fixture
def start_class_cluster(start_cluster):
    def start_with_class(conf=None, **parameters):
        cluster = start_cluster(conf={**CLASS_CONF, **(conf or {})}, **parameters)
        is_enabled = REFUSAL_MESSAGE not in read_osd_log(cluster, 0)
        assert is_enabled == IS_CLASS_SUPPORTED, "docs/scan-paths.md describes how to add a build of ceph-osd"
        return cluster

    return start_with_class


def read_osd_log(cluster, osd_id):
    return (cluster.directory / "log" / f"osd.{osd_id}.log").read_text(errors="replace")


def run_plan(cluster, scan_path):
    """Returns the fraction of the objects that OSDs decoded, and everything that must not depend on it."""
    job = cluster.query_nsrebuild("plan", "--restart", "--scan-path", scan_path)
    fraction = job["scan"].pop("osd_decoded_object_count") / job["scan"]["listed_object_count"]
    assert IS_CLASS_SUPPORTED or fraction == 0
    return fraction, (job["scan"], job["plan"], cluster.read_audit_log())


def add_erasure_coded_pool(cluster):
    cluster.run_tool(
        "ceph", "osd", "erasure-code-profile", "set", "ec", "k=2", "m=1", "crush-failure-domain=osd"
    )
    cluster.run_tool("ceph", "osd", "pool", "create", "ec", 4, 4, "erasure", "ec")
    cluster.run_tool("ceph", "osd", "pool", "set", "ec", "allow_ec_overwrites", "true")
    cluster.run_tool("ceph", "fs", "add_data_pool", cluster.filesystem_name, "ec")


def build_damaged_tree(cluster):
    """Uses an erasure-coded pool, a RADOS namespace, truncations, fragments, clones and whiteouts."""
    add_erasure_coded_pool(cluster)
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


def test_both_paths_give_the_same_plan_and_tree(start_class_cluster):
    cluster = start_class_cluster(osds=3, conf={"mds_bal_split_size": 100})
    build_damaged_tree(cluster)
    cluster.save_checkpoint()
    results = {}
    for scan_path in ("osd", "agent"):
        cluster.restore_checkpoint()
        fraction, plan = run_plan(cluster, scan_path)
        assert fraction > 0.8 if scan_path == "osd" and IS_CLASS_SUPPORTED else fraction == 0
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
        results[scan_path] = plan, cluster.query_nsrebuild("verify", "--scan-path", scan_path)
    assert results["osd"] == results["agent"]
    (totals, _, audit_log), report = results["osd"]
    assert totals["object_counts"]["snapshot_whiteout"] > 0 and audit_log and report["consistent"]


@pytest.mark.parametrize("scan_path", ["osd", "agent"])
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

    run_plan(cluster, scan_path)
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


def test_both_paths_list_objects_with_unusual_keys(start_class_cluster):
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


def test_objects_that_a_primary_has_not_recovered_are_not_missed(start_class_cluster):
    """OSD 0 returns as a primary before it has the objects that were written while it was down."""
    conf = {
        "osd_pool_default_min_size": 1,
        "osd_async_recovery_min_cost": 10**6,
        "osd_recovery_delay_start": 3600,
    }
    cluster = start_class_cluster(osds=2, replicas=2, conf=conf)
    cluster.stop_daemons("osd.0")
    cluster.run_tool("ceph", "osd", "down", 0)
    cluster.run_lab("generate", "--objects", 400)
    expected = cluster.query_nsrebuild("verify", "--scan-path", "agent")
    cluster.start_daemons("osd.0")
    assert cluster.query_nsrebuild("verify", "--scan-path", "osd") == expected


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
