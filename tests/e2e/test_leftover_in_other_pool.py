"""An empty file gets no leftover bytes from another pool when the journal of an unrelated rank is lost."""

import os
import time

import pytest

from harness import damage
from harness.mds_map import attach_data_pool
from harness.objects import FIRST_USER_INODE, format_object_name
from harness.process import wait_for_later_second


@pytest.mark.parametrize(
    "is_open, is_journal_lost",
    [(True, True), (False, True), (True, False)],
    ids=["open", "closed", "control"],
)
def test_owner_reads_no_leftover_bytes_of_another_pool(start_cluster, is_open, is_journal_lost):
    """The leftover object is that of a creation that replay has discarded: see test_leftover_objects.py."""
    cluster = start_cluster(ranks=2)
    attach_data_pool(cluster, "bulk")
    cluster.open_pool("bulk").write(format_object_name(FIRST_USER_INODE), b"private.")
    wait_for_later_second(time.time() + 1)
    with cluster.mount_client() as client:
        client.write_file("/empty")
        client.chown("/empty", 1002, 1002)
        client.make_directories("/idle/directory")
        cluster.pin_directory(client, "/idle", 1)
    if is_open:
        cluster.mount_client().open("/empty", os.O_WRONLY)
    cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if is_journal_lost:
        damage.delete_journal(cluster, 1)

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        descriptor = client.open("/empty", os.O_WRONLY)
        client.write(descriptor, b"end", 16)  # The preceding bytes are a hole.
        client.close(descriptor)
    entry = cluster.snapshot_tree()["/empty"]
    assert entry.inode == FIRST_USER_INODE
    assert entry.uid == 0 or b"private" not in entry.content, "the owner reads another file's bytes"
