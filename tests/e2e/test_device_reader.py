"""The reader of an OSD's devices against librados. docs/testing.md has the command of the long run."""

import collections
import contextlib
import itertools
import random
import re

import pytest
import rados

from harness import osd_stress as stress
from harness.pgs import query_pg, stop_osd
from harness.process import wait_until

SCANS_PER_ROUND = 24
SEPARATE_DEVICES_CONF = {
    "bluestore_block_db_create": "true",
    "bluestore_block_db_size": 64 << 20,  # Its tables spill over to the main device.
    "bluestore_block_wal_create": "true",
    "bluestore_block_wal_size": 64 << 20,
}
CONFS = {
    "default": {"bluestore_block_size": 5 << 30},
    "separate-devices": {**stress.SMALL_FILES_CONF, **SEPARATE_DEVICES_CONF},
    # Like an OSD that was created before Ceph 16. It clears omaps with range deletions.
    "unsharded": {
        **stress.SMALL_FILES_CONF,
        "bluestore_rocksdb_cf": "false",
        "bluestore_debug_legacy_omap": "true",
        "bluestore_fsck_quick_fix_on_mount": "false",
        "rocksdb_delete_range_threshold": 4,
    },
}


def start_osds(start_cluster, **parameters):
    cluster = start_cluster(standbys=0, pgs=1, **parameters)
    cluster.stop_daemons("mds")
    return cluster


@pytest.mark.parametrize("conf_name", CONFS)
def test_scans_equal_librados_under_writes_and_faults(start_cluster, request, conf_name):
    scan_count = request.config.getoption("device_scans")
    # A PG waits for the read lease of a killed primary.
    conf = {"bluestore_block_size": 1 << 30, "osd_pool_default_read_lease_ratio": 0.1}
    conf["osd_op_queue"] = "wpq"  # As on Ceph 16. mClock throttles the backfill that each fault waits for.
    conf |= CONFS[conf_name] | stress.SHORT_LOG_CONF
    cluster = start_osds(start_cluster, osds=stress.OSD_COUNT, replicas=2, conf=conf)
    replicated_id = stress.create_pool(cluster, "replicated")
    erasure_id = stress.create_pool(cluster, "erasure", pg_count=2, is_erasure_coded=True)
    stress.create_pool(cluster, "load")
    pool_ids = [cluster.get_mds_map()["metadata_pool"], replicated_id, erasure_id]
    injector = stress.FaultInjector(cluster, ["replicated", "erasure"], seed=conf_name)
    generator = random.Random(0)
    totals = collections.Counter()
    problems = []

    def change_pools(seed):
        for name, change_count in (("replicated", 1500), ("erasure", 200)):
            if 0 < seed < 4:
                cluster.open_pool(name).create_snap(f"snapshot{seed}")
            stress.change_objects(cluster, name, seed, change_count, has_omaps=name == "replicated")
        cluster.run_tool("rados", "-p", "replicated", "setomapheader", f"{seed * 28:x}.00000000", seed)

    def compare_scans(seed):
        with injector.lock:
            stress.write_to_every_pg(cluster, "replicated")
            stress.write_to_every_pg(cluster, "erasure")
        options = f"--erasure-coded-pools {erasure_id} --memory-mib 64 12 24 --threads 6 --max-pause-ms 1000"
        arguments = [*options.split(), "--scans", max(SCANS_PER_ROUND, scan_count // 12), "--seed", seed]
        result = stress.read_devices(cluster, "compare", range(stress.OSD_COUNT), pool_ids, *arguments)
        problems.extend(result["messages"].get("wrong", []) + result["messages"].get("failed", []))
        totals.update(result["counts"])
        for message in result["messages"].get("rejected", []):
            totals[re.sub(r"\w*\d[\w.]*", "N", message.partition(": ")[2])] += 1

    def run_rounds():
        for seed in itertools.count(2):
            compare_scans(seed)
            has_all_faults = injector.counts["restart_osd"] > 0 and totals["invalidated_read_count"] > 0
            if problems or totals["scan_count"] >= scan_count and (has_all_faults or conf_name == "default"):
                return
            change_pools(seed)

    def write_load():
        stress.overwrite_omaps(cluster, "load", generator)

    change_pools(0)
    change_pools(1)
    try:
        with stress.repeat_in_background(write_load, injector.inject_fault):
            run_rounds()
    except Exception as error:
        has_reader_crashed = re.search(r"read-devices .* exited with -\d", str(error))
        if problems or has_reader_crashed or not stress.has_unmountable_osd(cluster):
            raise
        pytest.skip(f"an OSD cannot replay its own BlueFS log, after {totals['scan_count']} correct scans")
    finally:
        print(dict(totals), dict(injector.counts))
    assert problems == []
    assert totals["pg_count"] >= 3 * totals["scan_count"]
    assert min(totals["head_count"], totals["whiteout_count"], totals["clone_count"]) > 0


def test_paused_scan_is_correct_only_with_validation(start_cluster):
    # BlueFS soon reuses the extents of a small DB device.
    cluster = start_osds(start_cluster, conf={**stress.SMALL_FILES_CONF, **SEPARATE_DEVICES_CONF})
    pool_id = stress.create_pool(cluster, "scanned", pg_count=1)
    stress.create_pool(cluster, "load")
    generator = random.Random(0)
    pool = cluster.open_pool("scanned")
    entries = stress.make_omap(generator, 250)
    stress.run_concurrently(lambda index: stress.write_omap(pool, str(index), entries), range(300))

    def reuse_extents():
        for _ in range(3):
            # A compaction rewrites only the tables that overlap new keys.
            stress.write_to_every_pg(cluster, "cephfs_metadata")
            stress.write_omap(cluster.open_pool("cephfs_metadata"), "neighbour", entries)
            for _ in range(8):
                stress.overwrite_omaps(cluster, "load", generator)
            stress.compact_osd(cluster, 0)

    stress.compact_osd(cluster, 0)
    code, result = stress.compare_with_pauses(cluster, pool_id, ["--memory-mib", 4], reuse_extents)
    assert (code, result["messages"], result["counts"]["head_count"]) == (0, {}, 300)
    assert result["counts"]["invalidated_read_count"] > 0

    arguments = ["--memory-mib", 4, "--skip-validation"]
    code, result = stress.compare_with_pauses(cluster, pool_id, arguments, reuse_extents)
    print(code, result)
    assert code != 0 or result["messages"].keys() & {"wrong", "failed"}


def test_state_identifies_stale_recovering_and_backfilling_copies(start_cluster):
    cluster = start_osds(start_cluster, osds=2, replicas=2, conf=stress.SHORT_LOG_CONF)
    pool_id = stress.create_pool(cluster, "scanned", pg_count=1)
    pg_id = f"{pool_id}.0"
    pool = cluster.open_pool("scanned")

    def read_state(osd_id, marker="none"):
        return stress.read_devices(cluster, "states", [osd_id], [pool_id], "--log-marker", marker)[pg_id]

    def check_current_state(object_count):
        stress.wait_until_clean(cluster, pg_id)
        marker = f"marker{object_count}"
        with contextlib.suppress(rados.ObjectNotFound):
            pool.remove_object(marker)
        info = query_pg(cluster, pg_id)["info"]
        expected = {name: info[name] for name in ("last_update", "last_user_version", "last_epoch_started")}
        expected |= {"object_count": object_count, "incompleteness": "", "has_log_marker": True}
        assert [read_state(osd_id, marker) for osd_id in (0, 1)] == [expected, expected]

    def write_without_replica(names):
        stop_osd(cluster, replica_id)
        for name in names:
            pool.write_full(name, b"data")

    def check_rejection(flag, reason):
        cluster.run_monitor_command("osd set", key=flag)
        cluster.start_daemons(f"osd.{replica_id}")
        wait_until(lambda: read_state(replica_id)["incompleteness"] == reason, f"the replica {reason}")
        result = stress.read_devices(cluster, "compare", [replica_id], [pool_id])
        assert result["messages"] == {"rejected": [f"osd.0 PG {pg_id}: the copy of PG {pg_id} {reason}"]}
        cluster.run_monitor_command("osd unset", key=flag)

    pool.write_full("first", b"data")
    check_current_state(1)
    primary_id, replica_id = query_pg(cluster, pg_id)["acting"]

    write_without_replica(["second"])
    stale, current = read_state(replica_id, "second"), read_state(primary_id, "second")
    assert stale["incompleteness"] == "" and stale["last_user_version"] < current["last_user_version"]
    assert (stale["has_log_marker"], current["has_log_marker"]) == (False, True)
    check_rejection("norecover", "has missing objects")
    check_current_state(2)

    write_without_replica(map(str, range(300)))
    check_rejection("nobackfill", "is being backfilled or deleted")
    stress.wait_until_clean(cluster, pg_id)
    pool.write_full("first", b"data")  # Backfill does not copy last_user_version.
    check_current_state(302)

    cluster.run_monitor_command("osd pool set", pool="scanned", var="pg_num_actual", val="2")
    wait_until(lambda: read_state(primary_id)["object_count"] is None, "the split invalidates the statistics")
