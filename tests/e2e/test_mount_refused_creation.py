"""A creation that fails with EROFS has no effect, also if the mount loses its lease meanwhile."""

import concurrent.futures
import errno
import itertools
import os
import signal

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

WRITER_COUNT = 16
TAKEOVER_COUNT = 3


def create_until_error(mount, prefix, created_paths):
    """Returns the path and errno of the first creation that fails."""
    for index in itertools.count():
        path = f"{prefix}-{index}"
        try:
            os.mknod(mount / path)
        except OSError as error:
            return path, error.errno
        created_paths.append(path)


def list_stored_refusals(cluster, name):
    """Takes the lease from a paused mount. Returns the paths that got EROFS from it and yet exist."""
    created_paths = []
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        with Mount(cluster, "--read-write") as first:
            writers = [
                executor.submit(create_until_error, first, f"project/{index}/{name}", created_paths)
                for index in range(WRITER_COUNT)
            ]
            wait_until(lambda: len(created_paths) >= 4 * WRITER_COUNT, "the writers have created files")
            first.process.send_signal(signal.SIGSTOP)
            with Mount(cluster, "--read-write") as second:
                first.process.send_signal(signal.SIGCONT)
                failures = [writer.result() for writer in writers]
                return [path for path, code in failures if code == errno.EROFS and (second / path).exists()]


@pytest.mark.parametrize("pool", ["second", "cephfs_data"], ids=["second-pool", "control"])
def test_refused_creation_is_not_stored(cluster, pool):
    cluster.run_monitor_command("osd pool create", pool="second", pg_num=4)
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="second")
    with cluster.mount_client() as client:
        for index in range(WRITER_COUNT):
            client.make_directories(f"/project/{index}")
        client.setxattr("/project", "ceph.dir.layout.pool", pool.encode(), 0)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")

    for index in range(TAKEOVER_COUNT):
        assert list_stored_refusals(cluster, f"file{index}") == []
