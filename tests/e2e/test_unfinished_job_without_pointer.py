"""`recover` must not ignore a half-published job in another state pool if the state pointer is absent."""

import re

import pytest

from harness.cluster import Cluster
from harness.faults import EXIT_REFUSED
from harness.interlock import remove_interlock
from harness.interrupted_jobs import commit_source_alone, create_lost_renames, write_through_mount
from harness.mount import is_fuse_accessible
from harness.tree import assert_trees_equal


def publish_source_from_spare_pool(cluster):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan", "--state-pool", "spare")
    commit_source_alone(cluster, tree, "spare")
    return tree


def assert_recovery_restores_tree(cluster, expected_tree):
    """`recover` may also refuse, if its message names the pool or the option."""
    result = cluster.recover_filesystem("--ambiguous-clients=ignore", expected_code=None)
    if result.returncode == EXIT_REFUSED and re.search("spare|--state-pool", result.stderr):
        result = cluster.recover_filesystem("--ambiguous-clients=ignore", "--state-pool", "spare")
    assert result.returncode == 0, result.stderr
    assert_trees_equal(cluster.snapshot_tree(), expected_tree)


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_attributes_survive_a_lost_pointer(cluster, is_lost):
    tree = publish_source_from_spare_pool(cluster)
    if is_lost:
        cluster.open_pool(cluster.metadata_pool, "nsrebuild").remove_object("state_pointer")
    assert_recovery_restores_tree(cluster, tree)


def test_attributes_survive_a_lost_pointer_and_interlock(cluster):
    tree = publish_source_from_spare_pool(cluster)
    cluster.open_pool(cluster.metadata_pool, "nsrebuild").remove_object("state_pointer")
    remove_interlock(cluster)
    assert_recovery_restores_tree(cluster, tree)


def test_earlier_plan_in_the_default_pool_does_not_hide_the_job(cluster):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("plan", "--state-pool", "spare")
    commit_source_alone(cluster, tree, "spare")
    cluster.open_pool(cluster.metadata_pool, "nsrebuild").remove_object("state_pointer")
    assert_recovery_restores_tree(cluster, tree)


def test_undone_job_in_another_pool_does_not_refuse(cluster):
    tree = publish_source_from_spare_pool(cluster)
    cluster.run_nsrebuild("undo", "--yes")
    cluster.recover_filesystem("--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), tree)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize(
    "is_lost, command",
    [(True, "undo --yes"), (True, "cleanup --discard-audit-log"), (False, "undo --yes")],
    ids=["lost", "cleanup", "control"],
)
def test_attributes_survive_undo_after_a_lost_control_object(cluster, is_lost, command):
    tree = publish_source_from_spare_pool(cluster)
    write_through_mount(cluster, tree)
    cluster.run_nsrebuild("plan", "--restart")
    if is_lost:
        cluster.open_pool("spare", "fs1.job1").remove_object("recovery_control")
    cluster.run_nsrebuild(*command.split(), expected_code=None)
    assert_recovery_restores_tree(cluster, tree)
