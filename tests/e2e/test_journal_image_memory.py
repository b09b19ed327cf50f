"""A job must stay within --memory-limit while it writes and reads the undo images of a journal's objects."""

import random

import pytest

from harness import damage
from harness.objects import format_object_name
from harness.memory import measure_peak_memory
from test_large_file_memory import measure_plan_peak

SNAPSHOT_COUNT = 60
ENTRY_COUNT = 15_000
MEMORY_LIMIT = 64 << 20


def create_entries(filesystem):
    """Each event has the old_inodes of /tree/directory and /tree, about 30 KiB."""
    filesystem.make_directories("/tree/directory")
    for index in range(SNAPSHOT_COUNT):
        filesystem.mkdir(f"/tree/.snap/{index}", 0o755)
        filesystem.write_file(f"/tree/directory/file{index}", b"x")
        filesystem.sync_fs()
    for index in range(ENTRY_COUNT):
        filesystem.symlink("target", f"/tree/directory/link{index}")
    filesystem.sync_fs()


@pytest.mark.timeout(900)
def test_memory_for_a_long_journal_follows_the_limit(cluster):
    cluster.fail_flushed_filesystem()
    empty_peak = measure_plan_peak(cluster, MEMORY_LIMIT)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.timeout = 400
        client.call_function(create_entries)
    cluster.fail_filesystem()
    journal_mib = 4 * len(damage.list_journal_objects(cluster, 0))

    peak = measure_plan_peak(cluster, MEMORY_LIMIT)

    print(f"journal: {journal_mib} MiB; peak memory: {empty_peak >> 20} MiB, then {peak >> 20} MiB")
    assert peak - empty_peak <= 2.5 * MEMORY_LIMIT


def measure_repair_peak(cluster):
    options = ("--yes", "--restart", "--keep-offline", "--memory-limit", MEMORY_LIMIT, "--threads", 2)
    process = cluster.start_nsrebuild("recover", *options)
    peak_bytes = measure_peak_memory(process)
    assert process.returncode == 0, process.log_path.read_text()
    return peak_bytes


@pytest.mark.timeout(900)
def test_memory_of_all_phases_follows_the_limit_for_an_incompressible_journal(cluster):
    cluster.fail_flushed_filesystem()
    empty_peak = measure_repair_peak(cluster)
    pool = cluster.open_pool(cluster.metadata_pool)
    inode = damage.get_journal_inode(cluster, 0)
    data = random.Random(0).randbytes(4 << 20)
    for index in range(100, 200):
        pool.write_full(format_object_name(inode, index), data)

    peak = measure_repair_peak(cluster)

    print(f"peak memory: {empty_peak >> 20} MiB, then {peak >> 20} MiB")
    assert len(damage.list_journal_objects(cluster, 0)) < 100
    assert peak - empty_peak <= 2 * MEMORY_LIMIT
