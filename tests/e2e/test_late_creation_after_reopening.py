"""A publisher that is cut off before it creates objects must leave none after the filesystem has reopened.

No version guards an exclusive create, and the reopening does not blocklist the registered writers. If the
operation has timed out or was resubmitted, the publisher does not remove the empty object that it creates.
"""

import signal
import time

import pytest

from harness import damage, faults
from harness.objects import format_object_name, list_used_inodes

FILE_COUNT = 3
# Above the 30 s after which nsrebuild abandons an operation.
PARTITION_SECONDS = 35


@pytest.mark.parametrize("has_timeout", [False, True], ids=["control", "timeout"])
@pytest.mark.parametrize("lost_objects", ["data", "dirfrags"])
def test_cut_off_publisher_creates_no_object(cluster, lost_objects, has_timeout):
    with cluster.mount_client() as client:
        paths = [f"/project/{index}/file" for index in range(FILE_COUNT)]
        for index, path in enumerate(paths):
            client.make_directories(f"/project/{index}")
            client.write_file(path, b"data")
        file_inodes = [client.get_inode(path) for path in paths]
        directory_inodes = [client.get_inode(f"/project/{index}") for index in range(FILE_COUNT)]
    cluster.fail_flushed_filesystem()
    if lost_objects == "data":
        damage.delete_objects(cluster, map(format_object_name, file_inodes), cluster.data_pool)
    else:
        damage.delete_dirfrags(cluster, *directory_inodes)
    cluster.run_nsrebuild("plan")
    faults.enable_shim(cluster)
    log_line = f"{faults.WRITE_LOG_LINE}, starting with 1000"
    publisher = faults.start_until_logged(cluster, log_line, "publish", "--yes")
    faults.inject_fault(cluster, "cut-off", publisher.pid)
    if has_timeout:
        publisher.send_signal(signal.SIGCONT)
        time.sleep(PARTITION_SECONDS)

    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.remove_tree("/project")
    cluster.wait_until_purged()
    removed_inodes = {*file_inodes, *directory_inodes}
    assert not removed_inodes & list_used_inodes(cluster)
    faults.lift_fault(cluster, "cut-off", publisher.pid)
    publisher.send_signal(signal.SIGCONT)
    publisher.wait(timeout=180)
    leaked_inodes = removed_inodes & list_used_inodes(cluster)
    assert not leaked_inodes, "a late publisher has created objects of removed inodes"
