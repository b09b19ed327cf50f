"""The job's key can read other keys, and so omits an RGW session from its list. The mount's key cannot.

The writing mount must neither blocklist that session nor refuse to start because of it.
"""

import re
import subprocess

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_runbook import configure_keyrings, run_section

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def start_gateway_client(cluster, request):
    """Starts a librados client with the capabilities that cephadm gives to RGW. Returns its address."""
    cluster.run_monitor_command("osd pool create", pool="buckets", pg_num=4)
    cluster.run_monitor_command("osd pool application enable", pool="buckets", app="rgw")
    cluster.run_monitor_command("osd pool application set", pool="buckets", app="rgw", key="a", value="b")
    key_options = cluster.create_key("rgw.host", "allow *", "allow rwx tag rgw *=*")
    cluster.run_tool("rados", "--pool", "buckets", "create", "notify")
    command_line = ("rados", *key_options, "--pool", "buckets", "watch", "notify")
    process = subprocess.Popen(command_line, env=cluster.environment, stdin=subprocess.PIPE)
    request.addfinalizer(lambda: (process.kill(), process.wait()))

    def find_watcher():
        output = cluster.run_tool("rados", "--pool", "buckets", "listwatchers", "notify").stdout
        return re.search(r"watcher=(\S+)", output)

    return wait_until(find_watcher, "the gateway watches its object")[1]


@pytest.mark.parametrize("answer", ["blocklist", "ignore"])
@pytest.mark.parametrize("mount_id", ["nsrebuild-mount", "admin"], ids=["mount-key", "control"])
def test_writing_mount_leaves_an_unrelated_client_alone(start_cluster, request, mount_id, answer):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    run_section(cluster, "Create the keys")
    address = start_gateway_client(cluster, request)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    for _ in range(2):  # A refused mount advises to repeat `plan`.
        ambiguous_clients = cluster.query_nsrebuild("plan", "--yes")["clients"]["ambiguous"]
        assert address not in [client["address"] for client in ambiguous_clients]

    with Mount(cluster, "--read-write", "--id", mount_id, client_answer=answer) as mount:
        (mount / "file").write_bytes(b"new")
    blocklist = cluster.run_tool("ceph", "osd", "blocklist", "ls").stdout.split()
    assert address not in blocklist, "the mount has blocklisted an RGW client that was never listed"
