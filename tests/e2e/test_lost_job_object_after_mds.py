"""The loss of the latest job's job object must not hide that an MDS has served clients since that job."""

import stat

import pytest

from harness import damage
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interlock import remove_interlock
from harness.interrupted_jobs import assert_restricted_to_root, create_lost_renames, publish_source
from harness.tree import assert_trees_equal
from test_outdated_move_log import SECRET, list_findings, publish_and_start_mds


@pytest.mark.parametrize("is_job_object_lost", [True, False], ids=["job-object", "control"])
def test_earlier_owner_and_mode_do_not_return(cluster, is_job_object_lost):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    publish_and_start_mds(cluster)
    with cluster.mount_client() as client:
        client.chown("/target/file", 3003, 3003)
        client.chmod("/target/file", 0o600)
        client.write_file("/target/file", SECRET)
        client.sync_fs()
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/target"].inode, "file")
    if is_job_object_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")

    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")

    entry = cluster.snapshot_tree()["/target/file"]
    findings = list_findings(cluster, entry.inode)
    assert entry.content == SECRET
    assert (entry.uid, stat.S_IMODE(entry.mode)) in ((0, 0o600), (3003, 0o600)), findings


def test_moves_keep_their_attributes_without_the_interlock_if_no_mds_has_run(cluster):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    publish_source(cluster, expected)
    remove_interlock(cluster)
    cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")

    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")

    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("is_job_object_lost", [True, False], ids=["job-object", "control"])
def test_moves_keep_their_owners_after_an_idle_mds_if_the_plan_survives(cluster, is_job_object_lost):
    """Without the plan, nothing shows whether the MDS has written /target."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    # The open file table can still list /target, whose dirfrag the next MDS would then fetch and store.
    table_names = [name for name in cluster.list_objects(cluster.metadata_pool) if "_openfiles." in name]
    damage.delete_objects(cluster, table_names)
    cluster.run_nsrebuild("plan")
    publish_source(cluster, expected)
    if is_job_object_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")

    if is_job_object_lost:
        assert_restricted_to_root(cluster, "/target/file", expected["/target/file"])
    else:
        assert cluster.snapshot_tree()["/target/file"] == expected["/target/file"]
