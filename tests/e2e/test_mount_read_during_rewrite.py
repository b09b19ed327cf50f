"""A reader must get only bytes that a writer wrote, also while the file is truncated and rewritten."""

import concurrent.futures
import mmap
import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

CONTENT = b"a" * 300_000
LAST_PAGE_OFFSET = len(CONTENT) - 100
REWRITE_COUNT = 200


def publish_file(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/state", CONTENT)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")


def rewrite_file(path, flags, truncated_size):
    for _ in range(REWRITE_COUNT):
        if truncated_size:
            os.truncate(path, truncated_size)
        with open(os.open(path, os.O_WRONLY | flags), "wb") as file:
            file.write(CONTENT)


def count_zeros(data, truncated_size):
    """As on ext4, the kernel may zero the rest of the page at `truncated_size` while a reader copies it."""
    start = truncated_size or 0
    return data.count(0) - data.count(0, start, start + -start % mmap.PAGESIZE)


@pytest.mark.parametrize(
    "flags, truncated_size",
    [(os.O_TRUNC, None), (0, LAST_PAGE_OFFSET), (0, 1000), (0, None)],
    ids=["truncated", "truncated-in-last-page", "truncated-by-path", "control-overwritten"],
)
def test_reader_on_the_writing_mount_gets_no_zeros(cluster, flags, truncated_size):
    publish_file(cluster)
    zero_counts = []
    with Mount(cluster, "--read-write") as mount, concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(rewrite_file, mount / "project/state", flags, truncated_size)
        while not writer.done():
            zero_counts.append(count_zeros((mount / "project/state").read_bytes(), truncated_size))
        writer.result()
    assert zero_counts
    assert [count for count in zero_counts if count] == []


def count_reads_with_zeros(path, flags, writer):
    read_count = zero_read_count = 0
    with open(os.open(path, flags), "rb") as file:
        while not writer.done() or read_count == 0:
            read_count += 1
            zero_read_count += 0 in os.pread(file.fileno(), len(CONTENT), 0)[:LAST_PAGE_OFFSET]
    return zero_read_count


def test_reader_of_cached_pages_gets_no_zeros_below_the_truncated_size(cluster):
    publish_file(cluster)
    with Mount(cluster, "--read-write") as mount, concurrent.futures.ThreadPoolExecutor(5) as executor:
        path = mount / "project/state"
        writer = executor.submit(rewrite_file, path, 0, LAST_PAGE_OFFSET)
        readers = [
            executor.submit(count_reads_with_zeros, path, flags, writer)
            for flags in 2 * [os.O_RDONLY, os.O_RDWR]
        ]
        writer.result()
        assert sum(reader.result() for reader in readers) == 0


def test_truncation_keeps_the_dirty_last_page_of_a_mapping(cluster):
    publish_file(cluster)
    with Mount(cluster, "--read-write") as mount:
        with (mount / "project/state").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:3] = b"new"
            file.truncate(5)
    with Mount(cluster) as mount:
        assert (mount / "project/state").read_bytes() == b"newaa"
