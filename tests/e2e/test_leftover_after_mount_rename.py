"""A rename through the recovery mount gives the file's owner no leftover bytes in a later recovery."""

import os
import time

import pytest

from harness.mount import Mount
from harness.objects import FIRST_USER_INODE, format_object_name
from harness.process import wait_for_later_second


@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed", "control"])
def test_second_recovery_gives_the_owner_no_leftover_bytes(cluster, is_renamed):
    """The leftover object is that of a creation that replay has discarded: see test_leftover_objects.py."""
    cluster.open_pool(cluster.data_pool).write(format_object_name(FIRST_USER_INODE + 1), b"private." * 512)
    with cluster.mount_client() as client:
        client.mkdir("/project", 0o755)
        client.write_file("/project/draft", b"note")
        client.chown("/project/draft", 1002, 1002)
    wait_for_later_second(time.time() + 1)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    path = "/project/note" if is_renamed else "/project/draft"
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/other").write_bytes(b"other")
        if is_renamed:
            (mount / "project/draft").rename(mount / path)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.close(client.open(path, os.O_RDWR))  # It raises the inode's version, but not its ctime.
    assert cluster.snapshot_tree()[path].content == b"note"
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    entry = cluster.snapshot_tree()[path]
    assert entry.inode == FIRST_USER_INODE + 1
    assert (entry.uid, entry.size) == (1002, 4), "the file has grown into another file's bytes"
