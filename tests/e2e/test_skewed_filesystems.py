"""The shapes of bench/skewed_filesystems.py, at a hundredth of their size."""

import importlib
from pathlib import Path

import pytest

BENCH_DIRECTORY = Path(__file__).resolve().parents[2] / "bench"
MEMORY_LIMIT = 64 << 20


@pytest.mark.parametrize(
    "name",
    ["rebuilt-directory", "hard-links", "removed-links", "open-file-table", "long-journal", "lost-inodes"],
)
def test_shape_is_repaired_and_undone_within_the_memory_limit(start_cluster, monkeypatch, name):
    monkeypatch.syspath_prepend(BENCH_DIRECTORY)
    bench = importlib.import_module("skewed_filesystems")
    shape = bench.SHAPES[name]
    costs = bench.measure_shape(
        start_cluster(conf=bench.CLUSTER_CONF), shape, shape.size // 100, MEMORY_LIMIT
    )
    print(costs)
    assert max(cost.peak_bytes for cost in costs.values()) <= MEMORY_LIMIT + bench.CONSTANT_BYTES
