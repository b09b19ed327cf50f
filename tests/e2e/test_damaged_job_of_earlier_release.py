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
def test_moved_file_keeps_its_attributes_without_the_job_object(cluster, has_interlock):
    expected = import_interrupted_job(cluster, 2, "publishing")
    if not has_interlock:
        remove_interlock(cluster)
    cluster.open_pool(STATE_POOL, JOB_NAMESPACE).remove_object("job")
    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    assert describe_tree(cluster.snapshot_tree())["/target/file"] == expected["/target/file"]


@pytest.mark.parametrize("mask", [1, 0], ids=["damaged", "control"])
def test_damaged_owner_of_an_orphan_is_not_applied(cluster, mask):
    import_interrupted_job(cluster, 2, "publishing")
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
    assert cluster.snapshot_tree()["/healthy/second"].uid in ((0, 1001) if mask else (1001,))
