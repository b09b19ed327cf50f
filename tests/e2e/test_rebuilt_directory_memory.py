"""The memory limit must hold for a large directory that is rebuilt from backtraces."""

import pytest

from test_generated import query_lab
from test_large_file_memory import measure_plan_peak

FILE_COUNT = 190_000
MEMORY_LIMIT = 64 << 20


@pytest.mark.parametrize("entry_count", [140_000, 1000], ids=["large", "control"])
def test_memory_for_a_rebuilt_directory_follows_the_limit(cluster, entry_count):
    cluster.fail_flushed_filesystem()
    empty_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    options = ("--files", FILE_COUNT, "--objects-per-file", 1, "--largest-directory", entry_count)
    query_lab(cluster, "generate", *options, "--lose-metadata-pool")
    large_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    print(f"peak memory: {empty_peak >> 20} MiB, then {large_peak >> 20} MiB")
    assert large_peak - empty_peak <= 1.5 * MEMORY_LIMIT, "peak memory grew too much"
