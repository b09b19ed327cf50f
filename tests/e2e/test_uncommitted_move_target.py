"""An MDS serves a moved file from a directory that a killed publisher had written and not committed."""

import stat

import pytest
import rados

from cases import stop_unflushed
from harness import damage, faults, objects
from harness.cluster import Cluster
from harness.interlock import remove_interlock
from harness.interrupted_jobs import commit_source_alone, create_lost_renames

STATE_POOL = "nsrebuild.cephfs"


def remove_commit(cluster, directory_inode):
    """Leaves the state of a publisher that was killed just before its commit of `directory_inode`."""
    namespace = cluster.query_nsrebuild("status")["rados_namespace"]
    pool = cluster.open_pool(STATE_POOL, namespace)
    for name in cluster.list_objects(STATE_POOL, namespace):
        if name.startswith("published."):
            with rados.WriteOpCtx() as operation:
                pool.remove_omap_keys(operation, (f"{directory_inode:x}",))
                pool.operate_write_op(operation, name)


def start_mds(cluster):
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()


def assert_lost_chmod_is_not_reverted(cluster, target_inode):
    start_mds(cluster)
    with cluster.mount_client() as client:
        client.chmod("/target/file", 0o600)
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, target_inode, "file")
    cluster.recover_filesystem()
    assert stat.S_IMODE(cluster.snapshot_tree()["/target/file"].mode) == 0o600


@pytest.mark.parametrize("is_committed", [False, True], ids=["uncommitted", "control"])
def test_earlier_mode_does_not_return(cluster, is_committed):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    if not is_committed:
        remove_commit(cluster, tree["/target"].inode)
    assert_lost_chmod_is_not_reverted(cluster, tree["/target"].inode)


def create_moves_from_nonempty_directories(cluster):
    """A client does not look up names in a directory that counts no entries."""
    with cluster.mount_client() as client:
        client.make_directories("/source/remaining")
        client.make_directories("/target/remaining")
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, tree)
    return tree


def remove_write_intents(cluster):
    """Leaves the control object of a job that an earlier release has published."""
    pool = cluster.open_pool(STATE_POOL, "fs1.job1")
    keys = tuple(key for key in objects.read_omap(pool, "recovery_control") if key.startswith("intent/"))
    assert keys
    with rados.WriteOpCtx() as operation:
        pool.remove_omap_keys(operation, keys)
        pool.operate_write_op(operation, "recovery_control")


@pytest.mark.parametrize("has_intents", [True, False], ids=["intents", "no-intents"])
def test_earlier_mode_does_not_return_after_a_killed_publisher(cluster, has_intents):
    tree = create_moves_from_nonempty_directories(cluster)
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes")
    command.kill()
    command.wait()
    if not has_intents:
        remove_write_intents(cluster)
    assert_lost_chmod_is_not_reverted(cluster, tree["/target"].inode)


def test_earlier_mode_does_not_return_after_a_replayed_rename(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/source")
        client.make_directories("/target")
        client.write_file("/source/file", b"data", mode=0o644)
    cluster.flush_journals()
    client = cluster.mount_client()
    client.rename("/source/file", "/target/file")
    tree = stop_unflushed(cluster, client)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, tree)
    assert_lost_chmod_is_not_reverted(cluster, tree["/target"].inode)


def test_owner_stays_if_only_an_mds_has_written_the_target(cluster):
    tree = create_moves_from_nonempty_directories(cluster)
    start_mds(cluster)
    with cluster.mount_client() as client:
        assert not client.path_exists("/target/file")
        client.write_file("/target/new_file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    entry = cluster.snapshot_tree()["/target/file"]
    assert (entry.uid, entry.mode) == (1001, tree["/target/file"].mode)
