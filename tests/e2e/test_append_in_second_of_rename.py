"""A journal reset discards the size of a synced append, which followed a stored rename within one second."""

import os
import time

import pytest

from harness.process import wait_for_later_second


def append_after_rename(cluster, is_same_second):
    """Returns the file's path. Repeats the history if a second has ended in between."""
    for attempt in range(10):
        client, path = cluster.mount_client(), f"/log{attempt}"
        client.write_file("/draft", b"first")
        client.chown("/draft", 1002, 1002)
        client.sync_fs()
        wait_for_later_second(time.time() + 1)
        start_second = int(time.time())
        client.rename("/draft", path)
        cluster.flush_journals()
        if not is_same_second:
            wait_for_later_second(time.time())
        descriptor = client.open(path, os.O_WRONLY)
        client.write(descriptor, b"second", 5)
        client.fsync(descriptor, 0)
        client.close(descriptor)
        if not is_same_second or int(time.time()) == start_second:
            return path
    pytest.skip("no attempt fitted into one second")


@pytest.mark.parametrize("is_same_second", [True, False], ids=["same-second", "control"])
def test_discarded_append_is_restored(cluster, is_same_second):
    path = append_after_rename(cluster, is_same_second)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.replay_journals()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    entry = cluster.snapshot_tree()[path]
    assert (entry.uid, entry.content) == (1002, b"firstsecond"), "the synced append is not restored"
