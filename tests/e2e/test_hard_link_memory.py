"""The memory limit must hold for an inode with many hard links. The filesystem has no damage."""

import pytest

from test_large_file_memory import measure_plan_peak

LINK_COUNT, LINKS_PER_DIRECTORY = 30_000, 100
NAME_LENGTH = 250  # Long names need fewer links for the same memory.
MEMORY_LIMIT = 32 << 20
TIMEOUT = 1200


def create_links(filesystem, links_per_inode):
    for index in range(LINK_COUNT):
        directory = f"/{index // LINKS_PER_DIRECTORY}"
        if index % LINKS_PER_DIRECTORY == 0:
            filesystem.mkdir(directory, 0o755)
        if index % links_per_inode == 0:
            target = f"{directory}/target"
            filesystem.write_file(target, b"data")
        filesystem.link(target, f"{directory}/{index:0{NAME_LENGTH}}")
    filesystem.sync_fs()


@pytest.mark.timeout(TIMEOUT)
@pytest.mark.parametrize("links_per_inode", [LINK_COUNT, LINKS_PER_DIRECTORY], ids=["one-inode", "control"])
def test_memory_for_hard_links_follows_the_limit(cluster, links_per_inode):
    cluster.fail_flushed_filesystem()
    empty_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.timeout = TIMEOUT
        client.call_function(create_links, links_per_inode)
    cluster.fail_flushed_filesystem()
    large_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    print(f"peak memory: {empty_peak >> 20} MiB, then {large_peak >> 20} MiB")
    assert large_peak - empty_peak <= 1.5 * MEMORY_LIMIT, "peak memory grew too much"
