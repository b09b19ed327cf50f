"""Damage to the state of a half-published job of release 0.2.0, which has less redundancy."""

import struct

import pytest
import rados

from harness import objects
from harness.golden import STATE_POOL
from harness.interlock import remove_interlock
from harness.interrupted_jobs import describe_tree
from test_job_replacement import import_interrupted_job

JOB_NAMESPACE = "fs1.job1"


def set_state_value(cluster, object_name, key, value):
    pool = cluster.open_pool(STATE_POOL, JOB_NAMESPACE)
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (key,), (value,))
        pool.operate_write_op(operation, object_name)


def test_restart_replaces_a_job_whose_version_digit_is_damaged(cluster):
    expected = import_interrupted_job(cluster, 2, "publishing")
    set_state_value(cluster, "job", "version", b"engine format 3")
    cluster.recover_filesystem("--restart")
    assert describe_tree(cluster.snapshot_tree()) == expected


@pytest.mark.parametrize("has_interlock", [False, True], ids=["no-interlock", "control"])
def test_move_log_without_the_job_object_is_used_only_under_the_interlock(cluster, has_interlock):
    """Otherwise the job may be another filesystem's, or an MDS may have served the file since."""
    expected = import_interrupted_job(cluster, 2, "publishing")
    if not has_interlock:
        remove_interlock(cluster)
    cluster.open_pool(STATE_POOL, JOB_NAMESPACE).remove_object("job")
    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    tree = cluster.snapshot_tree()
    if has_interlock:
        assert describe_tree(tree)["/target/file"] == expected["/target/file"]
        return
    entry = tree["/target/file"]
    assert (entry.uid, entry.gid, entry.mode, entry.content) == (0, 0, 0o600, b"/source/file")
    findings = {(record["code"], record.get("path")) for record in cluster.read_audit_log()}
    assert ("attributes-lost", "/target/file") in findings


@pytest.mark.parametrize("mask", [1, 0], ids=["damaged", "control"])
def test_orphan_without_a_checksum_is_used_as_it_is_stored(cluster, mask):
    """A flipped bit in its uid leaves the same bytes as a chown through the mount, as in any dentry."""
    expected = import_interrupted_job(cluster, 2, "publishing")
    pool = cluster.open_pool(STATE_POOL, JOB_NAMESPACE)
    owner_bytes = struct.pack("<II", 1001, 2002)
    orphans = [
        (name, key, value)
        for name in cluster.list_objects(STATE_POOL, JOB_NAMESPACE)
        if name.startswith("mount_orphans.")
        for key, value in objects.read_omap(pool, name).items()
        if owner_bytes in value
    ]
    assert orphans
    for name, key, value in orphans:
        set_state_value(cluster, name, key, value.replace(owner_bytes, struct.pack("<II", 1001 ^ mask, 2002)))
    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    expected["/healthy/second"]["uid"] = repr(1001 ^ mask)
    assert describe_tree(cluster.snapshot_tree()) == expected
