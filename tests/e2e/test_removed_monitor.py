"""A connected former client is blocklisted, also if the monitor that gave it its global id was removed."""

import contextlib
import json
import os

import pytest

from harness import damage
from harness.process import wait_until
from test_stretch_cluster import add_monitor


def has_session(cluster, monitor_name, address):
    sessions = json.loads(cluster.run_tool("ceph", "tell", f"mon.{monitor_name}", "sessions").stdout)
    return any(
        f"{entry['addr']}/{entry['nonce']}" == address
        for session in sessions
        for entry in session["addrs"]["addrvec"]
    )


@pytest.mark.parametrize(
    "removes_monitor, has_cephx",
    [(False, False), (True, True), (True, False)],
    ids=["control", "control-cephx", "removed-monitor"],
)
def test_client_of_removed_monitor_overwrites_nothing(start_cluster, request, removes_monitor, has_cephx):
    cluster = start_cluster(cephx=has_cephx)
    add_monitor(cluster, request, "other", 1)
    (monitor,) = (entry for entry in cluster.run_monitor_command("mon dump")["mons"] if entry["rank"] == 1)
    monitor_address = "v2:" + monitor["public_addrs"]["addrvec"][0]["addr"]
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()
    former_client = cluster.mount_client(
        {"mon_host": monitor_address, "mon_host_override": monitor_address, "client_oc_max_dirty_age": "3600"}
    )
    descriptor = former_client.open("/file", os.O_WRONLY)
    former_client.write(descriptor, b"stale", 0)
    assert has_session(cluster, "other", former_client.address)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)

    if removes_monitor:
        cluster.run_monitor_command("mon rm", name="other")
        wait_until(lambda: has_session(cluster, "0", former_client.address), "the client uses mon.0")
    cluster.recover_filesystem("--ambiguous-clients", "blocklist")

    with cluster.mount_client() as client:
        client.write_file("/file", b"fresh")
    former_client.timeout = 10  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        former_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"fresh", "a connected former client has overwritten newer data"
