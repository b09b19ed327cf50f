"""The operations that each stage reports, against the objects and the placement that Ceph reports."""

import collections
import re

from harness import faults

PG_COUNT = 8
# Inodes from 0x200 to 0x5ff are journals and purge queues, which a later stage reads.
SCANNED_METADATA_PATTERN = re.compile(r"(?![2-5]..\.)[0-9a-f]+\.[0-9a-f]{8}(\.inode)?")


def count_scan_reads_by_osd(cluster):
    """The librados scan lists each PG in one page, and reads each dirfrag and each file's first object."""
    counts = collections.Counter()
    for pool in cluster.run_monitor_command("osd pool ls", detail="detail"):
        name = pool["pool_name"]
        if not name.startswith("cephfs_"):
            continue
        for pg_index in range(pool["pg_num"]):
            counts[
                cluster.run_monitor_command("pg map", pgid=f"{pool['pool_id']}.{pg_index:x}")["acting"][0]
            ] += 1
        pattern = r".*\.00000000" if name == "cephfs_data" else SCANNED_METADATA_PATTERN
        for object_name in cluster.list_objects(name):
            if re.fullmatch(pattern, object_name):
                counts[
                    cluster.run_monitor_command("osd map", pool=name, object=object_name)["acting_primary"]
                ] += 1
    return counts


def test_scan_counts_match_the_objects_of_each_osd(start_cluster):
    cluster = start_cluster(ranks=2, osds=2, pgs=PG_COUNT)
    for osd in range(2):
        cluster.run_monitor_command(
            "osd crush set", id=osd, weight=1.0, args=["root=default", f"host=host{osd}"]
        )
    faults.generate_damaged_filesystem(cluster, 1000)
    expected_reads = count_scan_reads_by_osd(cluster)
    assert min(expected_reads[0], expected_reads[1]) > 100

    options = ("--threads", "1", "--host", "host0")
    planned = cluster.query_nsrebuild("plan", "--scan-path", "agent", *options)
    scan = next(stage["operations"] for stage in planned["stages"] if stage["name"] == "scan_pools")
    # The writes are the runs in the state pool, whose names are random.
    assert 0 < scan["writes"] < 10
    assert scan["local"] + scan["remote"] - scan["writes"] == expected_reads[0] + expected_reads[1]
    assert 0 <= scan["local"] - expected_reads[0] <= scan["writes"]
    assert scan["worker_count"] == 1 and scan["peers_per_worker"]["max"] == 2
    # Each of the PGs of the two pools takes one page and one batch.
    assert 0 < scan["rounds"] - 2 * 2 * PG_COUNT <= scan["writes"]
    # One attempt scans the local PGs, and another the remote ones.
    assert scan["rounds"] / 2 <= scan["max_serial_rounds"] < scan["rounds"]
    latency = scan["latency_seconds"]
    assert 0 < latency["p50"] <= latency["p90"] <= latency["p99"] <= latency["max"]
    assert {entry["host"]: entry["operations"] for entry in scan["slowest_osd_hosts"]} == {
        "host0": scan["local"],
        "host1": scan["remote"],
    }
    assert [entry["host"] for entry in scan["slowest_workers"]] == ["host0"]

    cluster.run_nsrebuild("publish", "--yes", "--keep-offline", *options)
    stages = {stage["name"]: stage for stage in cluster.query_nsrebuild("status")["stages"]}
    assert stages["scan_pools"]["operations"] == scan
    assert (
        stages["write_objects"]["operations"]["writes"] >= stages["write_objects"]["counters"]["objects"] > 0
    )
    assert stages["write_objects"]["operations"]["monitor_commands"] > 0
