"""A job must blocklist a client that an earlier job of the incident listed, if the answer is `blocklist`."""

import contextlib
import os
import signal

import pytest

from harness import damage, objects
from harness.process import suspend_process


def list_ambiguous_addresses(cluster):
    return [client["address"] for client in cluster.query_nsrebuild("status")["clients"]["ambiguous"]]


@pytest.fixture
def former_client(cluster):
    """A connected client with dirty data for /directory/file, its descriptor, and the inode of /other.

    Only the destroyed journal recorded its session.
    """
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        for path in ("/directory/file", "/other"):
            client.write_file(path, b"first")
        other_inode = client.get_inode("/other")
    cluster.flush_journals()
    old_client = cluster.mount_client({"client_oc_max_dirty_age": "3600"})
    descriptor = old_client.open("/directory/file", os.O_WRONLY, 0)
    old_client.write(descriptor, b"stale", 0)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0, include_header=True)
    return old_client, descriptor, other_inode


def disconnect_client(cluster, old_client):
    suspend_process(old_client._process.pid)
    # The restart ends the client's monitor session, as mon_session_timeout would.
    cluster.stop_daemons("mon")
    cluster.start_daemons("mon")


def assert_reopening_fences_client(cluster, old_client, descriptor, *options):
    cluster.recover_filesystem(*options, client_answer="blocklist")
    with cluster.mount_client() as client:
        client.write_file("/directory/file", b"fresh")
    old_client._process.send_signal(signal.SIGCONT)
    old_client.timeout = 10  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        old_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/directory/file") == b"fresh"


@pytest.mark.parametrize("replacement", ["restart", "undo", "control"])
def test_client_stays_ambiguous_after_it_disconnects(cluster, former_client, replacement):
    old_client, descriptor, _ = former_client
    cluster.recover_without_answer()
    disconnect_client(cluster, old_client)
    assert old_client.address in list_ambiguous_addresses(cluster)
    if replacement == "restart":
        cluster.run_nsrebuild("plan", "--restart", "--infer-owners", "--ambiguous-clients=blocklist")
    elif replacement == "undo":
        cluster.run_nsrebuild("undo")
    assert_reopening_fences_client(cluster, old_client, descriptor)


@pytest.mark.parametrize("deletes_job", [True, False], ids=["cleanup", "control"])
def test_cleanup_of_a_stale_repair_keeps_the_list(cluster, former_client, deletes_job):
    old_client, descriptor, other_inode = former_client
    cluster.recover_without_answer()
    assert old_client.address in list_ambiguous_addresses(cluster)
    disconnect_client(cluster, old_client)
    cluster.open_pool(cluster.data_pool).write(objects.format_object_name(other_inode), b"later")
    cluster.run_nsrebuild("plan")
    if deletes_job:
        cluster.run_nsrebuild("audit", "--job", "1")
        cluster.run_nsrebuild("cleanup", "--job", "1", expected_code=None)
    cluster.run_nsrebuild("plan", "--restart")
    assert_reopening_fences_client(cluster, old_client, descriptor)


@pytest.mark.parametrize(
    "state_pools", [("nsrebuild.cephfs", "spare"), ("spare", "nsrebuild.cephfs")], ids="-".join
)
def test_client_stays_ambiguous_in_another_state_pool(cluster, former_client, state_pools):
    old_client, descriptor, _ = former_client
    cluster.run_nsrebuild("plan", "--state-pool", state_pools[0])
    disconnect_client(cluster, old_client)
    cluster.run_nsrebuild("plan", "--restart", "--state-pool", state_pools[1])
    assert_reopening_fences_client(cluster, old_client, descriptor, "--state-pool", state_pools[1])
