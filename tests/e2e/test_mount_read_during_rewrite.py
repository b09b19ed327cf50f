"""A reader must get only bytes that a writer wrote, also while the file is truncated and rewritten."""

import concurrent.futures
import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

CONTENT = b"a" * 300_000
REWRITE_COUNT = 200


def rewrite_file(path, flags, truncated_size):
    for _ in range(REWRITE_COUNT):
        if truncated_size:
            os.truncate(path, truncated_size)
        with open(os.open(path, os.O_WRONLY | flags), "wb") as file:
            file.write(CONTENT)


@pytest.mark.parametrize(
    "flags, truncated_size",
    [(os.O_TRUNC, None), (0, len(CONTENT) - 100), (0, 1000), (0, None)],
    ids=["truncated", "truncated-in-last-page", "truncated-by-path", "control-overwritten"],
)
def test_reader_on_the_writing_mount_gets_no_zeros(cluster, flags, truncated_size):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/state", CONTENT)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    zero_counts = []
    with Mount(cluster, "--read-write") as mount, concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(rewrite_file, mount / "project/state", flags, truncated_size)
        while not writer.done():
            zero_counts.append((mount / "project/state").read_bytes().count(0))
        writer.result()
    assert zero_counts
    assert [count for count in zero_counts if count] == []
