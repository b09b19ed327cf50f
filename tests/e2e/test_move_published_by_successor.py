"""A replaced job's move log must not restore a mode if an MDS has served a target that a later job wrote."""

import pytest

from harness.interrupted_jobs import write_through_mount
from harness.mount import is_fuse_accessible
from test_uncommitted_move_target import (
    assert_lost_chmod_is_not_reverted,
    create_moves_from_nonempty_directories,
)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_replaced", [True, False], ids=["successor", "control"])
def test_earlier_mode_does_not_return(cluster, is_replaced):
    tree = create_moves_from_nonempty_directories(cluster)
    write_through_mount(cluster, tree)
    if is_replaced:
        cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    assert_lost_chmod_is_not_reverted(cluster, tree["/target"].inode)
