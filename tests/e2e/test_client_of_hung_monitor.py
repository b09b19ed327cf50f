"""A running former client is listed, also while its monitor hangs and has left the quorum."""

import contextlib
import os

import pytest

from harness import damage, faults
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_removed_monitor import has_session
from test_stretch_cluster import add_monitor


@pytest.mark.parametrize(
    "monitor_state, writer",
    [("running", "client"), ("paused", "client"), ("removed", "client"), ("paused", "mount")],
)
def test_client_of_paused_monitor_overwrites_nothing(start_cluster, request, monitor_state, writer):
    if writer == "mount" and not is_fuse_accessible():
        pytest.skip("this user cannot open /dev/fuse")
    cluster = start_cluster(cephx=True)
    add_monitor(cluster, request, "second", 1)
    third_monitor = add_monitor(cluster, request, "third", 2)
    monitors = cluster.run_monitor_command("mon dump")["mons"]
    (monitor,) = (entry for entry in monitors if entry["name"] == "third")
    monitor_address = "v2:" + monitor["public_addrs"]["addrvec"][0]["addr"]
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()

    def mount_through_third_monitor():
        client = cluster.mount_client({"mon_host": monitor_address, "client_oc_max_dirty_age": "3600"})
        return has_session(cluster, "third", client.address) and client

    former_client = wait_until(mount_through_third_monitor, "a client uses mon.third")
    descriptor = former_client.open("/file", os.O_WRONLY)
    former_client.write(descriptor, b"stale", 0)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)

    if monitor_state != "running":
        faults.inject_fault(cluster, "pause", third_monitor.pid)
        wait_until(
            lambda: "third" not in cluster.run_monitor_command("quorum_status")["quorum_names"],
            "mon.third leaves the quorum",
        )
    if monitor_state == "removed":
        cluster.run_monitor_command("mon remove", name="third")

    if writer == "mount":
        cluster.run_nsrebuild("plan")
        with Mount(cluster, "--read-write", client_answer="blocklist") as mount:
            (mount / "file").write_bytes(b"fresh")
    else:
        cluster.recover_filesystem("--ambiguous-clients", "blocklist")
        with cluster.mount_client() as client:
            client.write_file("/file", b"fresh")
    former_client.timeout = 10  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        former_client.fsync(descriptor, 1)
    if writer == "mount":
        cluster.recover_filesystem("--ambiguous-clients", "blocklist")
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"fresh", "a running former client has overwritten newer data"
