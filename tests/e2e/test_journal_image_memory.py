"""`plan` must stay within --memory-limit while it copies a journal's objects into the undo images."""

import pytest

from harness import damage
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
