"""`ignore` covers no session that the operator was not shown, also if the command replaces the job."""

import pytest

from harness import faults
from test_mount_former_clients import SuspendedClient, read_file


@pytest.mark.parametrize("replacement", ["control", "restart", "stale"])
def test_client_that_reconnects_before_the_answer(start_cluster, replacement):
    cluster = start_cluster(cephx=True)
    former_client = SuspendedClient(cluster, key="admin")
    assert former_client.address not in cluster.recover_without_answer().stdout
    former_client.reconnect_to_monitor()
    if replacement == "stale":
        cluster.open_pool(cluster.data_pool).write("10000000000.00000000", b"other")

    arguments = ["--restart"] * (replacement == "restart")
    result = cluster.recover_filesystem(*arguments, client_answer="ignore", expected_code=None)
    if result.returncode == faults.EXIT_PAUSED:
        assert former_client.address in cluster.run_nsrebuild("status").stdout
        cluster.recover_filesystem(client_answer="blocklist")

    with cluster.mount_client() as client:
        client.write_file("/file", b"fresh")
    former_client.flush_cache()
    assert read_file(cluster) == b"fresh", "`ignore` has covered a session that was never listed"
