"""The memory limit must hold for the open file table of a busy rank."""

import pytest
import rados

from harness.objects import read_omap
from harness.memory import measure_peak_memory

# An MDS fills each object up to the default osd_deep_scrub_large_omap_object_key_threshold.
FULL_KEY_COUNT = 200_000
OBJECT_COUNT, KEYS_PER_WRITE, ANCHOR_BYTES = 2, 20_000, 60
MEMORY_LIMIT = 32 << 20
FIRST_INODE = 0x10000000000


def write_open_file_table(cluster, key_count):
    """Stores `key_count` anchors in each object. A recovery removes them without decoding them."""
    pool = cluster.open_pool(cluster.metadata_pool)
    for object_index in range(OBJECT_COUNT):
        inodes = range(FIRST_INODE + object_index * key_count, FIRST_INODE + (object_index + 1) * key_count)
        for first in range(0, key_count, KEYS_PER_WRITE):
            batch = inodes[first : first + KEYS_PER_WRITE]
            with rados.WriteOpCtx() as operation:
                keys = tuple(f"{inode:x}" for inode in batch)
                pool.set_omap(operation, keys, tuple(b"%0*d" % (ANCHOR_BYTES, inode) for inode in batch))
                pool.operate_write_op(operation, f"mds0_openfiles.{object_index:x}")


def measure_repair_peak(cluster):
    """Returns the higher peak of `recover` and `undo`."""
    peaks = []
    for arguments in (("recover", "--keep-offline"), ("undo",)):
        process = cluster.start_nsrebuild(*arguments, "--yes", "--threads", 2, "--memory-limit", MEMORY_LIMIT)
        peaks.append(measure_peak_memory(process))
        assert process.returncode == 0, process.log_path.read_text()
    return max(peaks)


@pytest.mark.parametrize("key_count", [FULL_KEY_COUNT, FULL_KEY_COUNT // 100], ids=["full", "control"])
def test_memory_for_an_open_file_table_follows_the_limit(cluster, key_count):
    cluster.fail_flushed_filesystem()
    empty_peak = measure_repair_peak(cluster)
    write_open_file_table(cluster, key_count)
    pool = cluster.open_pool(cluster.metadata_pool)
    entries = read_omap(pool, "mds0_openfiles.1")
    large_peak = measure_repair_peak(cluster)
    assert len(entries) == key_count and read_omap(pool, "mds0_openfiles.1") == entries
    print(f"peak memory: {empty_peak >> 20} MiB, then {large_peak >> 20} MiB")
    assert large_peak - empty_peak <= 1.5 * MEMORY_LIMIT, "peak memory grew too much"
