"""An inherited move stays evidence if the successor that published its target placed the inode elsewhere."""

import stat

import pytest

from harness import damage
from harness.interrupted_jobs import MOVED_NAMES
from harness.tree import find_paths
from test_uncommitted_move_target import create_moves_from_nonempty_directories, remove_commit, start_mds

MOVED_PATHS = [f"/target/{name}" for name in MOVED_NAMES]


def get_attributes(entry):
    return entry.uid, oct(entry.mode), entry.content


def serve_name_conflict(cluster, subtree):
    """Returns the first tree. A second job publishes `subtree` after a client has reused MOVED_PATHS."""
    tree = create_moves_from_nonempty_directories(cluster)
    start_mds(cluster)
    with cluster.mount_client() as client:
        # The new files must have higher versions than the moved inodes.
        for index in range(50):
            client.write_file(f"/target/{index}", b"data")
        for path in MOVED_PATHS:
            assert not client.path_exists(path)
            client.write_file(path, b"new")
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/target"].inode, "0")
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    start_mds(cluster)
    return tree


@pytest.mark.parametrize("subtree", ["/target", "/healthy"], ids=["target", "control"])
def test_inodes_survive_a_name_conflict(cluster, subtree):
    tree = serve_name_conflict(cluster, subtree)
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    recovered_tree = cluster.snapshot_tree()
    attributes = {
        path: [get_attributes(entry) for entry in recovered_tree.values() if entry.inode == tree[path].inode]
        for path in MOVED_PATHS
    }
    assert attributes == {path: [get_attributes(tree[path])] for path in MOVED_PATHS}


@pytest.mark.parametrize("is_committed", [True, False], ids=["committed", "uncommitted"])
def test_earlier_mode_does_not_return_in_lost_found(cluster, is_committed):
    inode = serve_name_conflict(cluster, "/")["/target/file"].inode
    tree = cluster.snapshot_tree()
    (path,) = find_paths(tree, inode)
    directory, name = path.rsplit("/", 1)
    assert directory.startswith("/lost+found/") and stat.S_IMODE(tree[path].mode) == 0o644
    with cluster.mount_client() as client:
        client.chmod(path, 0o600)
    cluster.fail_flushed_filesystem()
    if not is_committed:
        remove_commit(cluster, tree[directory].inode)
    damage.delete_dentry(cluster, tree[directory].inode, name)

    cluster.recover_filesystem()

    modes = [stat.S_IMODE(entry.mode) for entry in cluster.snapshot_tree().values() if entry.inode == inode]
    assert modes == [0o600]
