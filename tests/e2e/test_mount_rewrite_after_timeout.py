"""A file that is rewritten after its unlink has timed out keeps the acknowledged data."""

import contextlib
import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OLD_DATA, NEW_DATA = b"old record\n" * 3, b"new record\n"


@pytest.mark.parametrize("times_out", [True, False], ids=["timeout", "control"])
def test_rewrite_after_an_unlink_during_an_osd_outage(cluster, times_out):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/log", OLD_DATA)
        dirfrag = format_object_name(client.get_inode("/project"))
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    environment = cluster.environment
    stop_environment = {"FAULT_STOP_AT": f"starting with {dirfrag}", "SPDLOG_LEVEL": "debug"}
    cluster.environment = {**environment, **faults.SHIM_ENVIRONMENT, **stop_environment}
    with ThreadPoolExecutor() as executor, Mount(cluster, "--read-write") as mount:
        cluster.environment = environment
        removal = executor.submit(os.unlink, mount / "project/log")
        wait_until(lambda: faults.is_stopped(mount.process), "the mount stops before it writes the dentry")
        cluster.stop_daemons("osd")
        mount.process.send_signal(signal.SIGCONT)
        if times_out:
            assert removal.exception(120).errno == errno.EIO
        cluster.start_daemons("osd")
        with contextlib.suppress(OSError):
            removal.result(120)
        with open(mount / "project/log", "wb") as file:
            file.write(NEW_DATA)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/project/log"].content == NEW_DATA
