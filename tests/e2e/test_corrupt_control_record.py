"""A corrupt job counter or control record must not reopen a partial repair, or leave no remedy."""

import pytest
import rados

from harness.objects import read_omap
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_lost_state_objects import STATE_POOL, create_damaged_filesystem


def corrupt_state(cluster, fault):
    if fault == "counter":
        cluster.open_pool(STATE_POOL).write_full("fs1", b"\x81")
        return
    pool = cluster.open_pool(STATE_POOL, "fs1.job1")
    object_name, key = ("job", "parameters") if fault == "parameters" else ("recovery_control", "control")
    value = read_omap(pool, object_name)[key]
    # The first byte is the phase. Bit 1 turns `publishing` into `repaired`.
    values = {"phase": bytes([value[0] ^ 2]) + value[1:], "record": b"\xff" * len(value), "control": value}
    values["parameters"] = values["record"]
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (key,), (values[fault],))
        pool.operate_write_op(operation, object_name)


@pytest.mark.parametrize("fault", ["phase", "record", "counter", "control"])
def test_recovery_after_corrupt_state(cluster, fault):
    expected = create_damaged_filesystem(cluster)
    cluster.run_nsrebuild("plan", "--ambiguous-clients", "ignore")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/first")
    corrupt_state(cluster, fault)
    result = cluster.recover_filesystem("--ambiguous-clients=ignore", expected_code=None)
    if result.returncode != 0:
        assert "--restart" in result.stderr.splitlines()[-1]
        cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
