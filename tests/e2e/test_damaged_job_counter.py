"""A job counter that is lost, or has another valid number, must not hide a half-published job."""

import pytest

from harness.cluster import Cluster
from harness.faults import EXIT_REFUSED
from harness.golden import STATE_POOL
from harness.interrupted_jobs import commit_source_alone, create_lost_renames
from harness.mount import Mount, is_fuse_accessible
from harness.tree import assert_trees_equal

COUNTER_VALUES = {"lower": b"\x01", "higher": b"\x12", "maximal": b"\xff" * 8 + b"\x7f"}


def create_half_published_job(cluster):
    """Returns the tree. The job has the number 2."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("plan", "--restart")
    commit_source_alone(cluster, expected)
    return expected


@pytest.mark.parametrize("fault", [*COUNTER_VALUES, "lost"])
def test_job_is_found_and_resumed(cluster, fault):
    expected = create_half_published_job(cluster)
    if fault == "lost":
        cluster.open_pool(STATE_POOL).remove_object("fs1")
    else:
        cluster.open_pool(STATE_POOL).write_full("fs1", COUNTER_VALUES[fault])

    assert cluster.query_nsrebuild("status")["phase"] == "publishing"
    if is_fuse_accessible():
        with Mount(cluster, "--read-write") as mount:
            (mount / "healthy/removed").unlink()
            del expected["/healthy/removed"]
    cluster.recover_filesystem()

    assert cluster.query_nsrebuild("status")["job"] == 2
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_lost_counter_and_control_object_do_not_hide_the_move_log(cluster):
    expected = create_half_published_job(cluster)
    cluster.open_pool(STATE_POOL).remove_object("fs1")
    cluster.open_pool(STATE_POOL, "fs1.job2").remove_object("recovery_control")
    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_reverted_counter_does_not_hide_the_job_from_another_state_pool(cluster):
    create_half_published_job(cluster)
    cluster.open_pool(STATE_POOL).remove_object("fs1")
    cluster.open_pool(STATE_POOL).write_full("fs1", COUNTER_VALUES["lower"])
    result = cluster.recover_filesystem("--restart", "--state-pool", "spare", expected_code=EXIT_REFUSED)
    assert "unfinished job 2" in result.stderr


@pytest.mark.parametrize("fault", ["lower", "higher"])
def test_counter_of_an_earlier_release_does_not_hide_the_job(cluster, fault):
    expected = create_half_published_job(cluster)
    cluster.open_pool(STATE_POOL).rm_xattr("fs1", "copy")
    cluster.open_pool(STATE_POOL).write_full("fs1", COUNTER_VALUES[fault])

    assert cluster.query_nsrebuild("status")["job"] == 2
    cluster.recover_filesystem("--restart")

    assert cluster.query_nsrebuild("status")["job"] == 3
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_counter_of_an_earlier_release_covers_deleted_jobs(cluster):
    create_half_published_job(cluster)
    cluster.recover_filesystem()
    cluster.run_nsrebuild("cleanup", "--discard-audit-log")
    cluster.open_pool(STATE_POOL).rm_xattr("fs1", "copy")
    cluster.fail_filesystem()
    assert cluster.query_nsrebuild("plan")["job"] == 3
