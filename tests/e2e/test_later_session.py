"""A session that began after the failure is no former client, also once it has reconnected to a monitor."""

import json
import re
import subprocess

import pytest

from harness.process import wait_until


def start_other_application(cluster, request):
    """Starts a librados client with the admin key, like that of an RBD host. Returns its address."""
    cluster.run_tool("rados", "--pool", "volumes", "create", "image")
    command_line = ("rados", "--pool", "volumes", "watch", "image")
    process = subprocess.Popen(command_line, env=cluster.environment, stdin=subprocess.PIPE)
    request.addfinalizer(lambda: (process.kill(), process.wait()))

    def find_watcher():
        output = cluster.run_tool("rados", "--pool", "volumes", "listwatchers", "image").stdout
        return re.search(r"watcher=(\S+)", output)

    return wait_until(find_watcher, "the application watches its image")[1]


def has_monitor_session(cluster, address):
    sessions = json.loads(cluster.run_tool("ceph", "tell", "mon.0", "sessions").stdout)
    return any(
        f"{entry['addr']}/{entry['nonce']}" == address
        for session in sessions
        for entry in session["addrs"]["addrvec"]
    )


@pytest.mark.parametrize("restarts_monitor", [False, True], ids=["control", "monitor-restart"])
def test_session_from_after_the_failure_is_not_blocklisted(start_cluster, request, restarts_monitor):
    cluster = start_cluster(cephx=True)
    cluster.run_monitor_command("osd pool create", pool="volumes", pg_num=4)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    wait_until(lambda: len(cluster.run_monitor_command("fs dump")["standbys"]) == 2, "both MDS are standbys")
    address = start_other_application(cluster, request)
    assert cluster.query_nsrebuild("plan", "--yes")["clients"]["ambiguous"] == []

    if restarts_monitor:
        cluster.stop_daemons("mon")
        cluster.start_daemons("mon")
    wait_until(lambda: has_monitor_session(cluster, address), "the application has a monitor session")
    assert cluster.query_nsrebuild("status")["clients"]["ambiguous"] == []
    cluster.run_nsrebuild("publish", "--yes", "--ambiguous-clients", "blocklist", expected_code=None)

    blocklist = cluster.run_tool("ceph", "osd", "blocklist", "ls").stdout.split()
    assert address not in blocklist, "a later session that was never listed is blocklisted"
    assert cluster.query_nsrebuild("status")["phase"] in ("repaired", "finished")
