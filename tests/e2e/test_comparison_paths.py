"""The comparison of changed PGs takes the job's scan path, and finds the same changes on each."""

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.scan_paths import CLASS_CONF, IS_CLASS_SUPPORTED, SCAN_PATHS

FILE_COUNT = 100
OBJECTS_PER_FILE = 3


def write_files(filesystem):
    filesystem.make_directories("/data")
    filesystem.make_directories("/lost")
    filesystem.write_file("/lost/file", b"data")
    for number in range(FILE_COUNT):
        for index in range(OBJECTS_PER_FILE):
            filesystem.write_file(f"/data/{number}", b"data", offset=index << 22)
    filesystem.sync_fs()


def create_damaged_filesystem(cluster, has_snapshot):
    """Returns the inode numbers of /data and of its first 4 files."""
    with cluster.mount_client() as client:
        client.call_function(write_files)
        if has_snapshot:
            client.mkdir("/data/.snap/snapshot", 0o755)
            client.write_file("/data/3", b"clone", offset=2 << 22)
            client.unlink(f"/data/{FILE_COUNT - 1}")  # Its objects become whiteouts.
        inodes = [client.get_inode(path) for path in ("/lost", "/data", *(f"/data/{n}" for n in range(4)))]
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inodes[0])
    return inodes[1], inodes[2:]


def write_foreign_objects(cluster):
    """Raises the version of every PG."""
    for pool in (cluster.metadata_pool, cluster.data_pool):
        for number in range(32):
            cluster.open_pool(pool).write_full(f"rbd_data.{number}", b"block")


def read_last_comparison(cluster):
    stages = cluster.query_nsrebuild("status")["stages"]
    return [stage for stage in stages if stage["name"].startswith("compare_objects")][-1]


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize("scan_path", SCAN_PATHS)
def test_each_path_finds_exactly_the_changed_objects(start_cluster, scan_path, has_snapshot):
    cluster = start_cluster(pgs=2, conf=CLASS_CONF, device_access=True)
    directory, files = create_damaged_filesystem(cluster, has_snapshot)
    cluster.run_nsrebuild("plan", "--scan-path", scan_path)
    write_foreign_objects(cluster)
    cluster.run_nsrebuild("plan")
    stage = read_last_comparison(cluster)
    assert stage["written_records"] == 0
    for counter, is_used in [
        ("device_decoded_objects", scan_path == "device"),
        ("osd_decoded_objects", scan_path == "osd" and IS_CLASS_SUPPORTED),
    ]:
        assert (stage["counters"].get(counter, 0) >= FILE_COUNT * OBJECTS_PER_FILE) == is_used

    data = cluster.open_pool(cluster.data_pool)
    cluster.open_pool(cluster.metadata_pool).set_xattr(format_object_name(directory), "tag", b"1")
    data.set_xattr(format_object_name(files[0]), "tag", b"1")
    data.append(format_object_name(files[0], 1), b"more")
    data.write_full(format_object_name(files[1], OBJECTS_PER_FILE), b"new")
    data.remove_object(format_object_name(files[2]))
    data.remove_object(format_object_name(files[3], 2))
    cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED)
    assert read_last_comparison(cluster)["written_records"] == 6
