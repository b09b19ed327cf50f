"""A former client with dirty data must not overwrite what the mount or a later client has written."""

import contextlib
import json
import os
import signal

import pytest

from harness import damage, faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import suspend_process, wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


class SuspendedClient:
    """It has b"stale" for /file in its cache. The filesystem has failed, and its journal is lost."""

    def __init__(self, cluster, is_session_saved=False, key=None):
        """With `key`, a restart of the monitor ends the client's monitor session."""
        self._cluster = cluster
        with cluster.mount_client() as client:
            client.write_file("/file", b"first")
        cluster.flush_journals()
        options = {"client_oc_max_dirty_age": "3600"}
        if key == "confined":
            path = cluster.directory / "user.keyring"
            cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/", "rw", "-o", path)
            options.update(id="user", keyring=str(path))
        self._client = cluster.mount_client(options)
        self.address = self._client.address
        self._descriptor = self._client.open("/file", os.O_WRONLY, 0)
        if is_session_saved:
            cluster.flush_journals()
        self._client.write(self._descriptor, b"stale", 0)
        suspend_process(self._client._process.pid)
        cluster.stop_daemons("mds")
        if key:
            cluster.stop_daemons("mon")
            cluster.start_daemons("mon")
        cluster.fail_filesystem()
        damage.overwrite_journal(cluster, 0, include_header=True)

    def reconnect_to_monitor(self):
        def has_session():
            sessions = json.loads(self._cluster.run_tool("ceph", "tell", "mon.0", "sessions").stdout)
            return self.address in [
                "{addr}/{nonce}".format(**address)
                for session in sessions
                for address in session["addrs"]["addrvec"]
            ]

        self._client._process.send_signal(signal.SIGCONT)
        wait_until(has_session, "the client has a monitor session", interval=0.5)

    def flush_cache(self):
        self._client._process.send_signal(signal.SIGCONT)
        self._client.timeout = 10  # With no session, the call may never return.
        with contextlib.suppress(OSError):
            self._client.fsync(self._descriptor, 1)


def read_file(cluster):
    with cluster.mount_client() as client:
        return client.read_file("/file")


def overwrite_through_mount(mount, former_client):
    with (mount / "file").open("r+b", buffering=0) as file:
        file.write(b"fresh")
        os.fsync(file.fileno())
    former_client.flush_cache()


def run_refused_mount(cluster, *arguments):
    directory = cluster.directory / "refused"
    directory.mkdir(exist_ok=True)
    return cluster.run_nsrebuild(
        "mount", directory, "--read-write", *arguments, expected_code=faults.EXIT_REFUSED, timeout=120
    ).stderr


def list_blocklist(cluster):
    return cluster.run_tool("ceph", "osd", "blocklist", "ls").stdout


@pytest.mark.parametrize("answering_command", ["mount", "plan"])
def test_writing_mount_needs_the_answer_and_carries_it_out(cluster, answering_command):
    former_client = SuspendedClient(cluster)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    assert "--ambiguous-clients blocklist" in run_refused_mount(cluster)
    if answering_command == "plan":
        cluster.run_nsrebuild("plan", "--ambiguous-clients=blocklist")
    with Mount(cluster, "--read-write", client_answer="blocklist" * (answering_command == "mount")) as mount:
        overwrite_through_mount(mount, former_client)
    cluster.recover_filesystem()
    assert read_file(cluster) == b"fresh"


def test_mount_that_precedes_the_plan_refuses_writes_without_the_answer(cluster):
    SuspendedClient(cluster)
    with Mount(cluster, "--read-write", client_answer=None) as mount:
        cluster.run_nsrebuild("plan")
        cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
        with pytest.raises(OSError, match="Read-only file system"):
            (mount / "file").open("r+b")
        assert "--ambiguous-clients blocklist" in mount.read_log()
    cluster.run_nsrebuild("undo", "--yes")


def test_writing_mount_restores_the_blocklist(cluster):
    former_client = SuspendedClient(cluster, is_session_saved=True)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / "other").touch()
        cluster.run_monitor_command("osd blocklist", blocklistop="rm", addr=former_client.address)
        wait_until(lambda: former_client.address in list_blocklist(cluster), "the entry returns", interval=1)
        overwrite_through_mount(mount, former_client)
    cluster.recover_filesystem()
    assert read_file(cluster) == b"fresh"


@pytest.mark.parametrize("key", ["confined", "admin"])
def test_client_that_reconnects_before_the_reopening(start_cluster, key):
    cluster = start_cluster(cephx=True)
    former_client = SuspendedClient(cluster, key=key)
    assert former_client.address not in cluster.recover_without_answer().stdout
    former_client.reconnect_to_monitor()
    if key == "admin":
        result = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_PAUSED)
        assert "does not cover" in result.stderr
        assert former_client.address in cluster.run_nsrebuild("status").stdout
    cluster.run_nsrebuild("publish", "--yes", client_answer="blocklist" if key == "admin" else "ignore")

    with cluster.mount_client() as client:
        client.write_file("/file", b"fresh")
    former_client.flush_cache()
    assert read_file(cluster) == b"fresh"


@pytest.mark.parametrize("key", ["confined", "admin"])
def test_client_that_reconnects_before_the_writing_mount(start_cluster, key):
    cluster = start_cluster(cephx=True)
    former_client = SuspendedClient(cluster, key=key)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    former_client.reconnect_to_monitor()
    if key == "admin":
        assert "does not cover" in run_refused_mount(cluster, "--ambiguous-clients=ignore")
        assert former_client.address in cluster.run_nsrebuild("plan").stdout
        with Mount(cluster, "--read-write"):
            assert former_client.address not in list_blocklist(cluster)
    with Mount(cluster, "--read-write", client_answer="blocklist" if key == "admin" else "ignore") as mount:
        overwrite_through_mount(mount, former_client)
    cluster.recover_filesystem()
    assert read_file(cluster) == b"fresh"


def test_overwrite_of_the_mounts_write_has_a_finding(cluster):
    """The write through librados stands for a former client that the operator has wrongly ignored."""
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
        object_name = format_object_name(client.get_inode("/file"))
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount, (mount / "file").open("r+b", buffering=0) as file:
        file.write(b"fresh")
        (mount / "intact").write_bytes(b"fresh")
    cluster.open_pool(cluster.data_pool).write(object_name, b"stale")
    assert object_name in cluster.recover_filesystem().stderr
    assert [record["path"] for record in cluster.read_audit_log() if record["code"] == "data-uncertain"] == [
        "/file"
    ]
