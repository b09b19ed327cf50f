"""A chmod that has timed out does not take effect after a later stat has shown the former mode."""

import concurrent.futures
import contextlib
import errno
from unittest import mock

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def try_read_mode(mount, path):
    with contextlib.suppress(OSError):
        return (mount / path).stat().st_mode
    return None


@pytest.mark.parametrize("path", ["/", "/project"], ids=["root", "control"])
def test_mode_after_a_timed_out_chmod_is_final(cluster, path):
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    # The root's inode object and its dirfrag both have this prefix.
    log_line = f"{faults.WRITE_LOG_LINE}, starting with 1.00000000"
    environment = {**faults.SHIM_ENVIRONMENT, "FAULT_STOP_AT": log_line, "SPDLOG_LEVEL": "debug"}
    with mock.patch.dict(cluster.environment, environment):
        mount = Mount(cluster, "--read-write")
    with concurrent.futures.ThreadPoolExecutor() as executor, mount:
        chmod = executor.submit((mount / path).chmod, 0o777)
        wait_until(lambda: faults.is_stopped(mount.process), "the mount stops before it stores the mode")
        cluster.stop_daemons("osd")
        faults.lift_fault(cluster, "pause", mount.process.pid)
        assert chmod.exception().errno == errno.EIO
        cluster.start_daemons("osd")
        shown_mode = wait_until(lambda: try_read_mode(mount, path), "the mount answers again")
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert oct(client.lstat(path).st_mode) == oct(shown_mode)
