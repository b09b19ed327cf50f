"""A replaced job's move log must not restore a mode if an MDS has served a target that a later job wrote."""

import stat

import pytest

from harness import damage
from harness.interrupted_jobs import write_through_mount
from harness.mount import Mount, is_fuse_accessible
from test_uncommitted_move_target import (
    assert_lost_chmod_is_not_reverted,
    create_moves_from_nonempty_directories,
    start_mds,
)

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_replaced", [True, False], ids=["successor", "control"])
def test_earlier_mode_does_not_return(cluster, is_replaced):
    tree = create_moves_from_nonempty_directories(cluster)
    write_through_mount(cluster, tree)
    if is_replaced:
        cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    assert_lost_chmod_is_not_reverted(cluster, tree["/target"].inode)


def serve_subtree_of_successor(cluster, subtree):
    tree = create_moves_from_nonempty_directories(cluster)
    write_through_mount(cluster, tree)
    cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    start_mds(cluster)
    return tree


def test_client_changes_stay_after_a_third_job_has_set_the_interlock(cluster):
    tree = serve_subtree_of_successor(cluster, "/")
    with cluster.mount_client() as client:
        client.chmod("/target/file", 0o600)
        client.unlink("/target/symlink")
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/target"].inode, "file")
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/healthy")
    with Mount(cluster, "--read-write") as mount:
        (mount / "healthy/new_file").touch()
    cluster.recover_filesystem("--restart")
    recovered_tree = cluster.snapshot_tree()
    assert stat.S_IMODE(recovered_tree["/target/file"].mode) == 0o600
    assert "/target/symlink" not in recovered_tree


def test_owner_stays_if_the_successor_has_not_written_the_target(cluster):
    tree = serve_subtree_of_successor(cluster, "/healthy")
    with cluster.mount_client() as client:
        assert not client.path_exists("/target/file")
        client.write_file("/target/new_file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    entry = cluster.snapshot_tree()["/target/file"]
    assert (entry.uid, entry.mode) == (1001, tree["/target/file"].mode)
