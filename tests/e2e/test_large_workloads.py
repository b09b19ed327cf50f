"""The costs of the mount and of `restore-attributes` grow no faster than their work.

bench/client_limits.py runs the same workloads at larger sizes.
"""

import pytest

from harness import large_workloads
from harness.mount import is_fuse_accessible

needs_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

# What does not depend on the workload, such as the cache of libcephfs, still grows at these sizes.
MAX_GROWTH_MEBIBYTES = 32


def measure_sizes(start_cluster, run_workload, size):
    """Returns the Cost of each step at `size`, and at ten times that."""
    small, large = (run_workload(start_cluster(), count) for count in (size, 10 * size))
    print(small, large, sep="\n")
    return {step: (small[step], large[step]) for step in small}


def assert_bounded_memory(costs):
    growths = {step: large.peak_mebibytes - small.peak_mebibytes for step, (small, large) in costs.items()}
    assert max(growths.values()) <= MAX_GROWTH_MEBIBYTES, f"peak memory grew too much: {growths}"


@needs_fuse
def test_reopening_moves_the_removed_files_in_batches(cluster):
    """A file needs the read and the write of its backtrace, and its share of its directory's operations."""
    file_count = 2000
    costs = large_workloads.run_removals(cluster, file_count)
    assert costs["recover"].operation_count < 8 * file_count


@needs_fuse
def test_costs_of_a_sparse_file_do_not_follow_its_size(start_cluster):
    costs = measure_sizes(start_cluster, large_workloads.run_large_file, 10)
    assert_bounded_memory(costs)
    # The file has 1,000 objects, and spans 24 million.
    assert max(large.operation_count for _, large in costs.values()) < 10_000


def test_names_of_one_inode_return(start_cluster):
    assert_bounded_memory(measure_sizes(start_cluster, large_workloads.run_hard_links, 200))


def test_memory_of_restore_attributes_is_bounded(start_cluster):
    assert_bounded_memory(measure_sizes(start_cluster, large_workloads.run_lost_inodes, 2000))
