"""Each host digests the copies of the metadata pool on its own OSDs."""

import random
import re

import pytest

from harness import damage
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name, read_object
from harness.pgs import list_pg_ids, query_pg, wait_until_peered
from test_damaged_tables import write_files
from test_replica_copies import locate_object, restart_after_edits

LARGE_FILE_COUNT = 600  # A page of librados has 512 keys.


def create_filesystem(cluster):
    """Returns the name of an intact dirfrag. That of /lost is deleted, in the last write to its PG."""
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/large": LARGE_FILE_COUNT, "/lost": 3})
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/lost"].inode)
    return format_object_name(tree["/large"].inode)


def run_plan(cluster, *arguments):
    """Returns the counters of each stage."""
    stages = cluster.query_nsrebuild("plan", "--restart", *arguments)["stages"]
    return {stage["name"]: stage["counters"] for stage in stages}


def query_pg_versions(cluster, pg_ids):
    return [query_pg(cluster, pg_id)["info"]["last_user_version"] for pg_id in pg_ids]


def test_equal_devices_need_no_replica_read_and_no_write(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=4, device_access=True)
    name = create_filesystem(cluster)
    cluster.run_tool("rados", "-p", cluster.metadata_pool, "rmomapkey", name, "sample-00001_head")
    first_object = next(cluster.open_pool(cluster.data_pool).list_objects()).key
    damage.delete_objects(cluster, [first_object], cluster.data_pool)
    cluster.stop_daemons("osd")
    cluster.start_daemons("osd")  # The replicas would now refuse to read the objects in their PG logs.
    wait_until_peered(cluster)
    pg_ids = list_pg_ids(cluster)  # Without the state pool, which the job creates.
    versions = query_pg_versions(cluster, pg_ids)
    object_count = len(list(cluster.open_pool(cluster.metadata_pool).list_objects()))
    counters = run_plan(cluster)
    digested_count = sum(stage.get("device_digested_objects", 0) for stage in counters.values())
    assert digested_count == 3 * object_count
    assert not {"digest_replica_objects", "select_replicas", "count_replica_keys"} & set(counters)
    assert not any(stage.get("copy_reads") for stage in counters.values())
    assert query_pg_versions(cluster, pg_ids) == versions


def test_device_and_librados_give_the_same_digests(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=True)
    name = create_filesystem(cluster)
    _, (_, replica) = locate_object(cluster, name)
    object_count = len(list(cluster.open_pool(cluster.metadata_pool).list_objects()))
    cluster.environment["CEPH_ARGS"] = "--osd_data=/nonexistent/osd"  # It hides the other OSD's devices.
    counters = run_plan(cluster, "--osd-directory", cluster.directory / f"osd.{replica}")
    expected_counters = {"device_digested_objects": object_count, "librados_digested_objects": object_count}
    assert counters["digest_replica_objects"] == expected_counters
    assert counters["compare_replicas"].get("compared_digested_objects", 0) == 0


@pytest.mark.parametrize("scan_path", ["device", "agent"])
@pytest.mark.parametrize("copy_index", [0, 1], ids=["primary", "replica"])
def test_last_key_that_one_copy_lacks_is_refused(start_cluster, copy_index, scan_path):
    conf = {"crush_location": "root=default host=host$id"}
    cluster = start_cluster(osds=2, replicas=2, pgs=2, device_access=True, conf=conf)
    name = create_filesystem(cluster)
    osd = locate_object(cluster, name)[1][copy_index]
    restart_after_edits(cluster, osd, [(name, "rm-omap", f"sample-{LARGE_FILE_COUNT - 1:05}_head")])
    refusal = cluster.run_nsrebuild("plan", "--scan-path", scan_path, expected_code=EXIT_REFUSED).stderr
    assert f"the copies of 1 objects differ (of {name} " in refusal, refusal


def test_object_that_one_device_lacks_is_named(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=True)
    name = create_filesystem(cluster)
    _, (_, replica) = locate_object(cluster, name)
    restart_after_edits(cluster, replica, [(name, "remove")])
    refusal = cluster.run_nsrebuild("plan", expected_code=EXIT_REFUSED).stderr
    assert f"of {name} in PG" in refusal and f"osd.{replica} has no copy" in refusal, refusal


def compute_crc(data):
    """CRC-32C with the seed 0xffffffff and no final inversion."""
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    crc = 0xFFFFFFFF
    for byte in data:
        crc = table[(crc ^ byte) & 0xFF] ^ crc >> 8
    return crc


def test_data_with_holes_and_overwrites_is_read_from_the_devices(start_cluster):
    """So many extents need several shards of the extent map. One copy is then rewritten in another layout."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=True)
    create_filesystem(cluster)
    name, generator = "mds_fragmented", random.Random(1)
    pool = cluster.open_pool(cluster.metadata_pool)
    for _ in range(600):
        pool.write(
            name, generator.randbytes(generator.choice([1, 700, 5000, 70000])), generator.randrange(4 << 20)
        )
    data = read_object(pool, name)
    _, (primary, replica) = locate_object(cluster, name)
    path = cluster.directory / "data"
    path.write_bytes(data)
    restart_after_edits(cluster, replica, [])  # The OSD finishes its deferred writes.
    restart_after_edits(cluster, primary, [(name, "set-bytes", path)])
    cluster.run_nsrebuild("plan")

    changed_data = data[:-1] + bytes([data[-1] ^ 1])
    path.write_bytes(changed_data)
    restart_after_edits(cluster, primary, [(name, "set-bytes", path)])
    refusal = cluster.run_nsrebuild("plan", "--restart", expected_code=EXIT_REFUSED).stderr
    crcs = {int(osd): int(crc, 16) for osd, crc in re.findall(r"osd.(\d) has data with CRC (\w+)", refusal)}
    assert crcs == {primary: compute_crc(changed_data), replica: compute_crc(data)}, refusal
