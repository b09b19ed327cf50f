"""The time for which a mount is stopped does not count toward the timeout of a read."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OPERATION_TIMEOUT = 30


def test_read_succeeds_after_the_mount_was_stopped_for_longer_than_its_timeout(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project/run")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with ThreadPoolExecutor() as executor, Mount(cluster) as mount:
        cluster.stop_daemons("osd")
        listing = executor.submit(os.listdir, mount / "project")
        time.sleep(2)  # The test also passes if the read begins later.
        mount.process.send_signal(signal.SIGSTOP)
        stopped_at = time.monotonic()
        cluster.start_daemons("osd")
        time.sleep(max(0, stopped_at + OPERATION_TIMEOUT + 1 - time.monotonic()))
        mount.process.send_signal(signal.SIGCONT)
        assert listing.result(120) == ["run"]
