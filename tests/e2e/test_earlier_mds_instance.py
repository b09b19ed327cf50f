"""The session of an earlier instance of an MDS daemon must not hide the clients that mounted after it."""

import contextlib
import os
import signal

from harness import damage
from harness.process import suspend_process, wait_until

MOUNT_CAPABILITIES = ("mon", "allow r", "mds", "allow rw", "osd", "allow rw tag cephfs data=cephfs")


@contextlib.contextmanager
def replace_active_daemon(cluster):
    """Starts another daemon with the same name, as an orchestrator does when a host stops responding."""
    name = cluster.get_active_daemons()[0]
    (earlier_id,) = cluster.get_mds_map()["up"].values()
    pid = cluster.get_daemon_pid(name)
    suspend_process(pid)
    try:
        for suffix in ("pid", "asok"):
            (cluster.directory / "run" / f"{name}.{suffix}").unlink()
        cluster.start_daemons(name)
        wait_until(lambda: earlier_id not in cluster.get_mds_map()["up"].values(), "the daemon is replaced")
        cluster.wait_until_active()
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def test_connected_client_without_a_record_overwrites_nothing(start_cluster):
    cluster = start_cluster(cephx=True, standbys=0)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "auth", "get-or-create", "client.user", *MOUNT_CAPABILITIES, "-o", keyring_path)
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()
    with replace_active_daemon(cluster):
        # The client keeps written data in its cache until it is told to flush.
        conf = {"id": "user", "keyring": str(keyring_path), "client_oc_max_dirty_age": "3600"}
        old_client = cluster.mount_client(conf)
        descriptor = old_client.open("/file", os.O_WRONLY)
        old_client.write(descriptor, b"stale", 0)
        cluster.stop_daemons("mds")
        cluster.fail_filesystem()
        damage.overwrite_journal(cluster, 0)
        cluster.recover_filesystem(client_answer="ignore")
    with cluster.mount_client() as client:
        client.write_file("/file", b"newer")
    old_client.timeout = 5  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        old_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"newer"
