"""Bounds the RADOS operations on the filesystem's pools."""

import random
import re

from harness import damage, faults
from harness.process import wait_until
from harness.scan_paths import PlanResult

FILE_COUNT = 600
OBJECTS_PER_FILE = 8
SNAPSHOT_COUNT = 30
CHURN_COUNT = FILE_COUNT // 100


def count_operations(cluster, function):
    """Counts those that osd.0 logs. Returns the result of `function` too."""
    mds_map = cluster.get_mds_map()
    pattern = rf"<== client\.\d+ .* osd_op\(\S+ ({mds_map['metadata_pool']}|{mds_map['data_pools'][0]})\."
    log_path = cluster.directory / "log/osd.0.log"
    cluster.run_daemon_command("tell", "osd.0", "config", "set", "debug_ms", "1")
    offset = log_path.stat().st_size
    result = function()
    cluster.run_daemon_command("tell", "osd.0", "config", "set", "debug_ms", "0")
    cluster.run_daemon_command("tell", "osd.0", "log", "flush")
    return len(re.findall(pattern, log_path.read_bytes()[offset:].decode(errors="replace"))), result


def write_history(filesystem):
    """After each snapshot, new files replace 1% of the files."""
    generator = random.Random(0)

    def create_file(number):
        path = f"/data/{number % 20}/{number}"
        for index in range(OBJECTS_PER_FILE):
            filesystem.write_file(path, b"data", offset=index << 22)
        return path

    for index in range(20):
        filesystem.make_directories(f"/data/{index}")
    filesystem.make_directories("/lost")
    filesystem.write_file("/lost/file", b"data")
    paths = [create_file(number) for number in range(FILE_COUNT)]
    for day in range(SNAPSHOT_COUNT):
        filesystem.sync_fs()
        filesystem.mkdir(f"/data/.snap/{day}", 0o755)
        for offset, index in enumerate(generator.sample(range(FILE_COUNT), CHURN_COUNT)):
            filesystem.unlink(paths[index])
            paths[index] = create_file(FILE_COUNT + day * CHURN_COUNT + offset)


def test_snapshots_with_churn_and_an_offline_repair_cost_few_operations(start_cluster):
    cluster = start_cluster(pgs=2, device_access=True)
    with cluster.mount_client() as client:
        client.call_function(write_history)
        lost_inode = client.get_inode("/lost")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, lost_inode)
    damage.delete_journal(cluster, 0)

    librados_count, expected = count_operations(cluster, lambda: PlanResult(cluster, "--scan-path", "agent"))
    device_count, actual = count_operations(cluster, lambda: PlanResult(cluster))
    repair_count, _ = count_operations(
        cluster, lambda: cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    )
    print(f"operations: librados {librados_count}, devices {device_count}, repair {repair_count}")
    assert actual.content == expected.content
    assert expected.content[0]["object_counts"]["snapshot_whiteout"] == SNAPSHOT_COUNT * CHURN_COUNT
    assert 0 < device_count <= 0.5 * FILE_COUNT
    # A live file takes 3 reads. A deleted one takes 3, and 1 for each later object, which may have data.
    deleted_file_reads = SNAPSHOT_COUNT * CHURN_COUNT * (OBJECTS_PER_FILE + 2)
    assert FILE_COUNT < librados_count <= (3 + 0.75) * FILE_COUNT + deleted_file_reads
    assert 0 < repair_count <= 0.5 * FILE_COUNT, "the end of the repair must not read every first object"


def test_each_copy_of_a_dirfrag_is_read_once_through_librados(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=4)
    faults.generate_damaged_filesystem(cluster, 10000)

    def measure_reads_per_object():
        stages = cluster.query_nsrebuild("plan", "--restart", "--scan-path", "agent")["stages"]
        counters = {stage["name"]: stage["counters"] for stage in stages}
        digests, comparison = counters["digest_replica_objects"], counters["compare_replicas"]
        digested_count = digests["librados_digested_objects"]
        # The comparison has the absent objects, and those of which a copy gave no digest.
        absent_count = comparison["compared_objects"] - comparison.get("compared_digested_objects", 0)
        assert digested_count > 600
        return (digested_count + comparison["copy_reads"]) / (digested_count / 3 + absent_count)

    # Replicas refuse every read for some seconds after their PG's creation. Headers and tables have further
    # pages. Random OSDs would take 5.9 reads.
    wait_until(lambda: 3 <= measure_reads_per_object() < 3.5, "the comparison reads each copy once")
