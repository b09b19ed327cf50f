"""The memory limit must hold for a directory whose entries are all in the wrong fragments."""

import struct

import rados

from harness.objects import format_object_name
from test_large_file_memory import measure_plan_peak

MEMORY_LIMIT = 32 << 20
FRAG_BITS, LINKS_PER_FRAGMENT = 5, 4000
DT_REG = 8


def write_misplaced_links(cluster, directory):
    """Stores hard links to absent inodes, whatever the hashes of their names."""
    pool = cluster.open_pool(cluster.metadata_pool)
    for frag_index in range(1 << FRAG_BITS):
        first_inode = directory + (frag_index + 1) * LINKS_PER_FRAGMENT
        inodes = range(first_inode, first_inode + LINKS_PER_FRAGMENT)
        keys = tuple(f"{inode:0100x}_head" for inode in inodes)
        values = tuple(struct.pack("<QcQB", 2, b"L", inode, DT_REG) for inode in inodes)
        frag = FRAG_BITS << 24 | frag_index << (24 - FRAG_BITS)
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, keys, values)
            pool.operate_write_op(operation, format_object_name(directory, frag))


def test_memory_for_the_names_of_one_directory_follows_the_limit(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/large")
        directory = client.get_inode("/large")
    cluster.fail_flushed_filesystem()
    empty_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    write_misplaced_links(cluster, directory)
    large_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    print(f"peak memory: {empty_peak >> 20} MiB, then {large_peak >> 20} MiB")
    assert large_peak - empty_peak <= 1.5 * MEMORY_LIMIT, "peak memory grew too much"
