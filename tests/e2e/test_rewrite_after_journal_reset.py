"""A file that was rewritten after a journal reset keeps the contents that the MDS has served since."""

import os
import time

import pytest

from harness.tree import assert_trees_equal


@pytest.mark.parametrize("discarded_size", [9 << 20, 1 << 20], ids=["three-objects", "control"])
def test_rewritten_file_does_not_get_the_discarded_data(cluster, discarded_size):
    with cluster.mount_client() as client:
        client.write_file("/output")
    cluster.flush_journals()
    time.sleep(2)  # The discarded write must be in a later second than the btime.
    with cluster.mount_client() as client:
        client.write_file("/output", b"x" * discarded_size)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        assert client.lstat("/output").st_size == 0
        descriptor = client.open("/output", os.O_WRONLY | os.O_TRUNC)
        client.write(descriptor, b"second run", 0)
        client.close(descriptor)
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
