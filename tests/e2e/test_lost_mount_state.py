"""The loss of one object of the state pool must not silently lose what a job or its mount has moved."""

import pytest

from harness import faults
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interlock import remove_interlock
from harness.interrupted_jobs import create_lost_renames, publish_source, write_through_mount
from harness.mount import is_fuse_accessible
from harness.tree import assert_trees_equal

JOB_NAMESPACE = "fs1.job1"

requires_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.fixture
def tree(cluster):
    """The expected tree. Job 1 has a plan."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    return expected


def remove_job_objects(cluster, prefix):
    """Removes nothing if `prefix` is None."""
    for name in cluster.list_objects(STATE_POOL, JOB_NAMESPACE):
        if prefix and name.startswith(prefix):
            cluster.open_pool(STATE_POOL, JOB_NAMESPACE).remove_object(name)


@requires_fuse
@pytest.mark.parametrize("prefix", ["mount_orphans.", None], ids=["orphans", "control"])
def test_file_whose_primary_name_the_mount_unlinked_keeps_its_other_name(cluster, tree, prefix):
    write_through_mount(cluster, tree)
    remove_job_objects(cluster, prefix)
    arguments = ("--yes", "--ambiguous-clients=ignore")
    if cluster.run_nsrebuild("publish", *arguments, expected_code=None).returncode != 0:
        cluster.recover_filesystem("--restart")
    assert tree["/healthy/second"].inode in {entry.inode for entry in cluster.snapshot_tree().values()}


@requires_fuse
@pytest.mark.parametrize("prefix", ["recovery_control", None], ids=["control-object", "control"])
def test_replacement_keeps_the_operations_of_the_mount(cluster, tree, prefix):
    write_through_mount(cluster, tree)
    remove_job_objects(cluster, prefix)
    cluster.recover_filesystem("--restart")
    assert_trees_equal(cluster.snapshot_tree(), tree)


@pytest.mark.parametrize(
    "prefix", ["job", "recovery_control", None], ids=["job-object", "control-object", "control"]
)
def test_move_log_of_a_replaced_job_is_read(cluster, tree, prefix):
    publish_source(cluster, tree)
    remove_interlock(cluster)
    cluster.replay_journals()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    remove_job_objects(cluster, prefix)
    cluster.recover_filesystem("--restart")
    assert_trees_equal(cluster.snapshot_tree(), tree)


@pytest.mark.parametrize("prefix", ["recovery_control", None], ids=["control-object", "control"])
def test_cleanup_keeps_a_half_published_job(cluster, tree, prefix):
    publish_source(cluster, tree)
    remove_job_objects(cluster, prefix)
    cleanup = cluster.run_nsrebuild("cleanup", "--discard-audit-log", expected_code=None)
    cluster.recover_filesystem("--restart")
    assert_trees_equal(cluster.snapshot_tree(), tree)
    assert cleanup.returncode == faults.EXIT_REFUSED


@pytest.mark.parametrize("prefix", ["recovery_control", None], ids=["control-object", "control"])
def test_undo_does_not_deny_the_writes_of_a_job(cluster, tree, prefix):
    cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    remove_job_objects(cluster, prefix)
    assert "has not changed the filesystem" not in cluster.run_nsrebuild("undo", expected_code=None).stdout
