"""An earlier release's job counter that is damaged to a large number must not make the commands hang."""

import pytest

from harness.golden import STATE_POOL


@pytest.mark.parametrize("value", [b"\xff\xff\xff\x7f", b"\x12"], ids=["large", "control"])
def test_status_finds_the_finished_job(cluster, value):
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    cluster.open_pool(STATE_POOL).rm_xattr("fs1", "copy")
    cluster.open_pool(STATE_POOL).write_full("fs1", value)

    assert cluster.query_nsrebuild("status", timeout=30)["job"] == 1
