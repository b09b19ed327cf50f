"""`plan` stays within --memory-limit for a journal of files with large xattrs."""

import os
import random

import pytest

from harness.memory import measure_peak_memory

FILE_COUNT = 16_000
DEFAULT_LIMIT_MIB = 1024
# Keeps every event in the journal.
CONF = {"mds_log_max_segments": 4096, "mds_cache_memory_limit": 4 << 30}


def create_files(filesystem, xattr_size):
    generator = random.Random(0)
    for index in range(FILE_COUNT):
        path = f"/d{index % 100}/f{index}"
        filesystem.make_directories(os.path.dirname(path))
        filesystem.write_file(path)
        filesystem.setxattr(path, "user.data", generator.randbytes(xattr_size), 0)
    filesystem.sync_fs()


def check_peak_memory(start_cluster, xattr_size):
    cluster = start_cluster(conf=CONF)
    client = cluster.mount_client()
    client.timeout = 400
    client.call_function(create_files, xattr_size)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    journal_size = 4 * sum(name.startswith("200.") for name in cluster.list_objects(cluster.metadata_pool))
    command = cluster.start_nsrebuild("plan")
    peak_mib = measure_peak_memory(command) >> 20
    print(f"journal: {journal_size} MiB; peak resident memory: {peak_mib} MiB")
    assert command.returncode == 0, command.log_path.read_text()
    assert 0 < peak_mib <= DEFAULT_LIMIT_MIB


@pytest.mark.timeout(900)
def test_journal_of_large_xattrs_stays_within_the_memory_limit(start_cluster):
    check_peak_memory(start_cluster, 60_000)


def test_control_journal_of_small_xattrs(start_cluster):
    check_peak_memory(start_cluster, 60)
