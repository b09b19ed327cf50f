"""A publication is killed between its passes, and its writes stay because a part of its state is lost.

The first pass must not replace a file's backtrace with its path in lost+found. That backtrace is the only
record of the file's name in a snapshot, whose dentry the second pass has not stored.
"""

import re

import pytest
import rados

from harness import damage, faults
from harness.replacement import kill_publisher_after_first_pass

STATE_POOL = "nsrebuild.cephfs"
LOST_OBJECT_PATTERNS = {"none": "", "recovery_control": "recovery_control", "runs": r"run\..*"}


def lose_dirfrag_with_replaced_file(cluster):
    """Both files have a backtrace with the path /directory/file, and only the first is in a snapshot."""
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"first")
        directory_inode = client.get_inode("/directory")
        object_name = f"{client.get_inode('/directory/file'):x}.00000000"
    cluster.flush_journals()
    backtrace = cluster.open_pool(cluster.data_pool).get_xattr(object_name, "parent")
    with cluster.mount_client() as client:
        client.make_directories("/directory/.snap/snapshot")
        client.unlink("/directory/file")
        client.write_file("/directory/file", b"second")
    cluster.fail_flushed_filesystem()
    cluster.open_pool(cluster.data_pool).set_xattr(object_name, "parent", backtrace)
    damage.delete_dirfrags(cluster, directory_inode, *range(0x600, 0x60A))


@pytest.mark.parametrize("lost_objects", LOST_OBJECT_PATTERNS)
def test_snapshot_keeps_the_file_that_goes_to_lost_and_found(cluster, monkeypatch, lost_objects):
    """The parameter `none` is the control."""
    lose_dirfrag_with_replaced_file(cluster)
    cluster.run_nsrebuild("plan")
    monkeypatch.setattr(faults, "WORKER_OPTIONS", ("--threads", 1))  # The first pass then has one commit.
    kill_publisher_after_first_pass(cluster)
    for entry in list(cluster.open_pool(STATE_POOL, rados.LIBRADOS_ALL_NSPACES).list_objects()):
        if re.fullmatch(LOST_OBJECT_PATTERNS[lost_objects], entry.key):
            cluster.open_pool(STATE_POOL, entry.nspace).remove_object(entry.key)

    cluster.recover_filesystem("--restart")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    entry = cluster.snapshot_tree("/directory/.snap/snapshot").get("/directory/.snap/snapshot/file")
    assert entry and entry.content == b"first", f"the snapshot has lost its file: {entry}, {findings}"
