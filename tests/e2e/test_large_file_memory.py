"""The memory limit must hold for a file of more than 500 GiB that has lost its dentry."""

import pytest

from harness import damage
from harness.memory import measure_peak_memory

OBJECT_COUNT = 140_000
WRITES_IN_FLIGHT = 256


def write_later_objects(cluster, inode, content):
    """Stores what a client leaves that writes `content` at the start of each object."""
    pool = cluster.open_pool(cluster.data_pool)
    for first in range(1, OBJECT_COUNT, WRITES_IN_FLIGHT):
        indexes = range(first, min(first + WRITES_IN_FLIGHT, OBJECT_COUNT))
        for completion in [pool.aio_write_full(f"{inode:x}.{index:08x}", content) for index in indexes]:
            completion.wait_for_complete()
            assert completion.get_return_value() == 0


def measure_plan_peak(cluster, memory_limit):
    options = ("--yes", "--restart", "--memory-limit", memory_limit, "--threads", 4)
    process = cluster.start_nsrebuild("plan", *options)
    peak_bytes = measure_peak_memory(process)
    assert process.returncode == 0, process.log_path.read_text()
    return peak_bytes


@pytest.mark.parametrize(
    "limit_mebibytes, content", [(16, b"x"), (128, b"x"), (16, b"")], ids=["16", "128", "empty-objects"]
)
def test_memory_for_the_objects_of_one_file_follows_the_limit(cluster, limit_mebibytes, content):
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", b"x")
        directory, inode = client.get_inode("/lost"), client.get_inode("/lost/file")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    small_file_peak = measure_plan_peak(cluster, limit_mebibytes << 20)
    write_later_objects(cluster, inode, content)
    large_file_peak = measure_plan_peak(cluster, limit_mebibytes << 20)
    print(f"peak memory: {small_file_peak >> 20} MiB, then {large_file_peak >> 20} MiB")
    assert large_file_peak - small_file_peak <= 1.5 * (limit_mebibytes << 20), "peak memory grew too much"
