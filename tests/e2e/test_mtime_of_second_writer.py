"""A lost journal had an overwrite by another client than the one that the stored inode lists as a writer."""

import os
import time

import pytest

from harness import damage
from harness.tree import assert_trees_equal, exclude_subtree
from test_mtime_after_xattr_write import start_mds_until_damaged


@pytest.mark.parametrize("case", ["second-client", "failed-start", "control"])
def test_overwrite_advances_the_mtime(cluster, case):
    with cluster.mount_client() as first_client:
        first_client.write_file("/file", b"aaaa")
        descriptor = first_client.open("/file", os.O_WRONLY)
        first_client.sync_fs()
        cluster.flush_journals()
        time.sleep(2)  # The tree's mtimes have whole seconds.
        with cluster.mount_client() as second_client:
            writer = first_client if case == "control" else second_client
            writer.write_file("/file", b"bbbb")
            writer.sync_fs()
        first_client.close(descriptor)
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    if case == "failed-start":
        start_mds_until_damaged(cluster)
    cluster.recover_filesystem()
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected, ("content", "mtime"))
