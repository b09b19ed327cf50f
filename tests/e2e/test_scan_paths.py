"""The object class and the agent read the same evidence, and the agent replaces a class that is unusable."""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness.process import run_program
from harness.scan_paths import CLASS_CONF, IS_CLASS_SUPPORTED, PlanResult, start_with_osd_down

REFUSAL_MESSAGE = "class nsrebuild is disabled"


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
    plan = PlanResult(cluster, "--scan-path", scan_path)
    assert IS_CLASS_SUPPORTED or plan.osd_fraction == 0
    return plan.osd_fraction, plan.content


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
    from_devices = PlanResult(cluster, "--scan-path", "device")
    assert from_devices.content == actual and from_devices.device_fraction > 0.9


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
    cluster = start_with_osd_down(start_class_cluster)
    cluster.run_lab("generate", "--objects", 400)
    expected = cluster.query_nsrebuild("verify", "--scan-path", "agent")
    cluster.start_daemons("osd.0")
    assert cluster.query_nsrebuild("verify", "--scan-path", "osd") == expected
