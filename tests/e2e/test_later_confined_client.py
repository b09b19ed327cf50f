"""A host that mounts after the failure waits for an MDS. It has no cached data, so `ignore` must spare it."""

import concurrent.futures
import json

import pytest

from harness.process import wait_until


def find_user_address(cluster):
    sessions = json.loads(cluster.run_tool("ceph", "tell", "mon.0", "sessions").stdout)
    for session in sessions:
        if session["entity_name"] == "client.user":
            return "{addr}/{nonce}".format(**session["addrs"]["addrvec"][0])
    return None


@pytest.mark.parametrize("restarts_monitor", [False, True], ids=["control", "monitor-restart"])
def test_client_that_started_after_the_plan_is_served(start_cluster, restarts_monitor):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/", "rw", "-o", keyring_path)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        mounting = executor.submit(cluster.mount_client, {"id": "user", "keyring": str(keyring_path)})
        address = wait_until(lambda: find_user_address(cluster), "the client has a monitor session")
        if restarts_monitor:
            cluster.stop_daemons("mon")
            cluster.start_daemons("mon")
            wait_until(lambda: find_user_address(cluster) == address, "the client reconnects")
        cluster.run_nsrebuild("publish", "--yes", "--ambiguous-clients=ignore")
        blocklist = cluster.run_tool("ceph", "osd", "blocklist", "ls").stdout.split()
        assert address not in blocklist, "`ignore` has blocklisted a client that started after the plan"
        assert mounting.result().read_file("/file") == b"data"
