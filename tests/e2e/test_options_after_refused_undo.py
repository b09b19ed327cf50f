"""A job with a corrupt control record must pass on its options even after a refused `undo`."""

import pytest
import rados

from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible
from test_options_after_undo import DIRECTORY_UID, lose_file_owner


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_refused", [True, False], ids=["refused", "control"])
def test_recover_inherits_after_a_refused_undo(cluster, is_refused):
    lose_file_owner(cluster)
    cluster.run_nsrebuild("plan", "--infer-owners")
    with Mount(cluster, "--read-write") as mount:
        (mount / "new").write_bytes(b"data")
    if is_refused:
        assert "a client has written" in cluster.run_nsrebuild("undo", expected_code=None).stderr
    pool = cluster.open_pool(STATE_POOL, "fs1.job1")
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, ("control",), (b"\xff" * 32,))
        pool.operate_write_op(operation, "recovery_control")

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/home/file"].uid == DIRECTORY_UID
