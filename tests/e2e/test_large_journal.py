"""The memory limit holds for a journal whose entries are large."""

import os

from cases import stop_unflushed

DIRECTORY_COUNT = 100
FILE_COUNT = 3000
MEMORY_LIMIT = 256 << 20


def get_path(index):
    return f"/{index % DIRECTORY_COUNT}/{index}"


def make_value(index):
    return b"%06d" % index * 10_000


def create_files(client):
    for index in range(DIRECTORY_COUNT):
        client.mkdir(f"/{index}", 0o755)
    for index in range(FILE_COUNT):
        client.write_file(get_path(index))
        client.setxattr(get_path(index), "user.value", make_value(index), 0)


def test_journal_of_large_xattrs_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(conf={"mds_log_max_segments": 100_000})
    client = cluster.mount_client()
    client.call_function(create_files)
    stop_unflushed(cluster, client)

    command = cluster.start_nsrebuild("plan", "--threads", 8, "--memory-limit", MEMORY_LIMIT)
    _, wait_status, usage = os.wait4(command.pid, 0)
    assert wait_status == 0
    assert usage.ru_maxrss * 1024 < MEMORY_LIMIT
    assert cluster.query_nsrebuild("status")["scan"]["journal_entry_count"] > FILE_COUNT

    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        for index in range(0, FILE_COUNT, 100):
            assert client.getxattr(get_path(index), "user.value", 65536) == make_value(index)
