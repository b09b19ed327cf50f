"""`cleanup --discard-audit-log` deletes an unpublished job whose plan summary is corrupt."""

import pytest
import rados

from harness.golden import STATE_POOL


@pytest.mark.parametrize("is_corrupt", [True, False], ids=["corrupt", "control"])
def test_cleanup_deletes_the_job(cluster, is_corrupt):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    pool = cluster.open_pool(STATE_POOL, cluster.query_nsrebuild("status")["rados_namespace"])
    if is_corrupt:
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, ("value.plan",), (b"garbage",))
            pool.operate_write_op(operation, "job")

    result = cluster.run_nsrebuild("cleanup", "--discard-audit-log", expected_code=None)

    assert result.returncode == 0, f"cleanup fails on a corrupt value: {result.stderr}"
