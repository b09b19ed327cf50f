"""The move log and the orphan directories are evidence even if both the job and control objects are lost."""

import pytest

from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interrupted_jobs import create_lost_renames, publish_source, write_through_mount
from harness.mount import is_fuse_accessible
from harness.tree import assert_trees_equal, exclude_subtree

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def replace_job_without_objects(cluster, object_names):
    """Returns the expected tree."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, expected)
    publish_source(cluster, expected)
    for name in object_names:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object(name)
    cluster.recover_filesystem("--restart")
    return expected


@pytest.mark.parametrize(
    "object_names",
    [("job", "recovery_control"), ("job",), ("recovery_control",)],
    ids=["both", "control-job-object", "control-control-object"],
)
def test_replacement_reads_the_surviving_state(cluster, object_names):
    expected = replace_job_without_objects(cluster, object_names)
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_moves_and_orphans_are_read_without_both_objects(cluster):
    expected = replace_job_without_objects(cluster, ("job", "recovery_control"))
    tree = cluster.snapshot_tree()
    assert expected.pop("/healthy/reused").inode in {entry.inode for entry in tree.values()}
    assert_trees_equal(exclude_subtree(exclude_subtree(tree, "/lost+found"), "/healthy/reused"), expected)
