"""A publication is killed, and its writes stay because a part of its state is lost.

It replaces a file's backtrace with its path in lost+found. That backtrace is the only record of the file's
name in a snapshot, whose dentry the second pass has not stored.
"""

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.replacement import (
    LOST_STATE_PATTERNS,
    PUBLISHER_KILLS,
    delete_job_state,
    kill_publisher_after_first_pass,
)

SNAPSHOT_PATH = "/parent/.snap/snapshot"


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


@pytest.mark.parametrize("lost_state", LOST_STATE_PATTERNS)
@pytest.mark.parametrize("last_write", PUBLISHER_KILLS)
def test_snapshot_keeps_the_file_that_goes_to_lost_and_found(cluster, monkeypatch, last_write, lost_state):
    """The parameter `none` is the control."""
    lose_dirfrag_with_replaced_file(cluster)
    cluster.run_nsrebuild("plan")
    monkeypatch.setattr(faults, "WORKER_OPTIONS", ("--threads", 1))  # Each pass then has one commit.
    PUBLISHER_KILLS[last_write](cluster)
    delete_job_state(cluster, lost_state)

    cluster.recover_filesystem("--restart")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    entry = cluster.snapshot_tree("/directory/.snap/snapshot").get("/directory/.snap/snapshot/file")
    assert entry and entry.content == b"first", f"the snapshot has lost its file: {entry}, {findings}"


def lose_dirfrags_with_replaced_directory(cluster):
    """Two directories have the backtrace /parent/run. The first has a file whose other link is lost."""
    with cluster.mount_client() as client:
        client.make_directories("/parent/run")
        client.make_directories("/archive")
        client.write_file("/parent/run/file", b"first")
        client.link("/parent/run/file", "/archive/link")
        lost_inodes = [client.get_inode(path) for path in ("/parent", "/archive")]
        directory_inode = client.get_inode("/parent/run")
    cluster.flush_journals()
    object_name = format_object_name(directory_inode)
    pool = cluster.open_pool(cluster.metadata_pool)
    backtrace = pool.get_xattr(object_name, "parent")
    with cluster.mount_client() as client:
        client.make_directories(SNAPSHOT_PATH)
        client.rename("/parent/run", "/archive/run")
        client.make_directories("/parent/run")
        client.write_file("/parent/run/other", b"second")
    cluster.fail_flushed_filesystem()
    pool.set_xattr(object_name, "parent", backtrace)
    damage.delete_dirfrags(cluster, *lost_inodes)
    damage.corrupt_fnode(cluster, directory_inode)  # The plan then changes its header and a link count.


@pytest.mark.parametrize("lost_state", ["runs", "all"])
def test_snapshot_keeps_the_directory_that_goes_to_lost_and_found(cluster, monkeypatch, lost_state):
    """The first pass changes one of its dentries, and must not replace its backtrace."""
    lose_dirfrags_with_replaced_directory(cluster)
    cluster.run_nsrebuild("plan")
    monkeypatch.setattr(faults, "WORKER_OPTIONS", ("--threads", 1))  # The first pass then has one commit.
    kill_publisher_after_first_pass(cluster)
    delete_job_state(cluster, lost_state)

    cluster.recover_filesystem("--restart")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    tree = cluster.snapshot_tree(SNAPSHOT_PATH)
    assert f"{SNAPSHOT_PATH}/run/file" in tree, f"the snapshot has lost a subtree: {list(tree)}, {findings}"
