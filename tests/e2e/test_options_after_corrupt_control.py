"""A command that would have resumed a job must keep its options if it has to replace that job."""

import pytest
import rados

from harness.golden import STATE_POOL
from test_advised_restart_options import rename_after_stock_repair


@pytest.mark.parametrize("is_corrupt", [True, False], ids=["corrupt", "control"])
def test_recover_keeps_prefer_dentries(cluster, is_corrupt):
    rename_after_stock_repair(cluster)
    cluster.run_nsrebuild("plan", "--prefer-dentries")
    if is_corrupt:
        pool = cluster.open_pool(STATE_POOL, "fs1.job1")
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, ("control",), (b"\xff" * 32,))
            pool.operate_write_op(operation, "recovery_control")

    output = cluster.recover_filesystem().stderr

    assert "/project/done/f0" in cluster.snapshot_tree(), output
