"""An inherited move stays evidence if the successor that published its target placed the inode elsewhere."""

import pytest

from harness import damage
from harness.interrupted_jobs import MOVED_NAMES
from test_uncommitted_move_target import create_moves_from_nonempty_directories, start_mds

MOVED_PATHS = [f"/target/{name}" for name in MOVED_NAMES]


def get_attributes(entry):
    return entry.uid, oct(entry.mode), entry.content


@pytest.mark.parametrize("subtree", ["/target", "/healthy"], ids=["target", "control"])
def test_inodes_survive_a_name_conflict(cluster, subtree):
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
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    recovered_tree = cluster.snapshot_tree()
    attributes = {
        path: [get_attributes(entry) for entry in recovered_tree.values() if entry.inode == tree[path].inode]
        for path in MOVED_PATHS
    }
    assert attributes == {path: [get_attributes(tree[path])] for path in MOVED_PATHS}
