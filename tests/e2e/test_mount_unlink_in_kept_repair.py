"""A file that the mount unlinked stays deleted if its job becomes stale after the repair."""

import pytest

from harness import objects
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames, write_through_mount
from harness.mount import is_fuse_accessible
from harness.tree import assert_trees_equal


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_stale", [True, False], ids=["stale", "control"])
def test_unlinked_file_does_not_return(cluster, is_stale):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, tree)
    cluster.recover_filesystem("--keep-offline")
    if is_stale:
        entry = tree["/target/file"]
        cluster.open_pool(cluster.data_pool).write(objects.format_object_name(entry.inode), entry.content)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), tree)
