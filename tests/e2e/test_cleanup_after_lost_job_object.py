"""A finished job that has lost its job object still shows that no earlier job is required."""

import pytest

from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_replaced_job_is_deleted_after_the_reopening(cluster, is_lost):
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "file").write_bytes(b"data")
    cluster.recover_filesystem("--restart")
    if is_lost:
        cluster.open_pool(STATE_POOL, "fs1.job2").remove_object("job")

    cluster.run_nsrebuild("cleanup", "--job", 1, "--discard-audit-log")

    assert cluster.list_objects(STATE_POOL, "fs1.job1") == []
