"""A session's only address record is destroyed, and the pools show that a record is lost."""

import itertools
import os
import signal

import pytest

from harness import damage, faults, objects
from test_suspended_client import CLIENT_HOST_IP, assert_client_overwrites_nothing


def mount_on_own_host(cluster):
    """Returns a client with the address CLIENT_HOST_IP."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {**faults.SHIM_ENVIRONMENT, "FAULT_SOURCE_IP": CLIENT_HOST_IP}.items():
            patch.setenv(name, value)
        return cluster.mount_client({"client_oc_max_dirty_age": "3600"})


def open_file_on_own_host(cluster):
    """Returns the client of mount_on_own_host, and its descriptor of /file."""
    client = mount_on_own_host(cluster)
    return client, client.open("/file", os.O_WRONLY, 0)


def fill_journal_object(cluster):
    """Journals updates until an entry reaches the next journal object."""
    last_name = damage.list_journal_objects(cluster, 0)[-1]
    with cluster.mount_client() as client:
        client.write_file("/filler")
        for index in itertools.count():
            client.setxattr("/filler", "user.filler", damage.make_garbage(25000, index), 0)
            client.sync_fs()
            if damage.list_journal_objects(cluster, 0)[-1] != last_name:
                return


def suspend_client_and_fail_filesystem(cluster, client, descriptor):
    client.write(descriptor, b"stale", 0)
    client._process.send_signal(signal.SIGSTOP)
    cluster.stop_daemons("mds", "mon")
    cluster.start_daemons("mon")
    cluster.fail_filesystem()


def recover_and_fence_on_request(cluster):
    """Fences CLIENT_HOST_IP only if `recover` stops for the client check."""
    if cluster.recover_without_answer(expected_code=None).returncode != 0:
        cluster.run_tool("ceph", "osd", "blocklist", "add", CLIENT_HOST_IP)
        cluster.recover_filesystem("--ambiguous-clients=blocklist", expected_code=0)


@pytest.fixture(autouse=True)
def create_file(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()


@pytest.mark.parametrize("loss", ["reset", "key", "control"])
def test_client_of_a_reset_session_map_overwrites_nothing(cluster, loss):
    client, descriptor = open_file_on_own_host(cluster)
    fill_journal_object(cluster)
    cluster.flush_journals()  # It trims the object with the session's event.
    suspend_client_and_fail_filesystem(cluster, client, descriptor)
    if loss == "key":
        for key in objects.read_omap(cluster.open_pool(cluster.metadata_pool), "mds0_sessionmap"):
            damage.set_omap_value(cluster, "mds0_sessionmap", key, None)
    elif loss == "reset":
        cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", "session")
    recover_and_fence_on_request(cluster)
    assert_client_overwrites_nothing(cluster, client, descriptor)


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "control"])
def test_connected_client_of_the_last_journal_object_overwrites_nothing(cluster, is_deleted):
    pool = cluster.open_pool(cluster.metadata_pool)
    header_name = damage.list_journal_objects(cluster, 0)[0]
    header = objects.read_object(pool, header_name)
    fill_journal_object(cluster)
    client, descriptor = open_file_on_own_host(cluster)
    client.write(descriptor, b"stale", 0)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    pool.write_full(header_name, header)  # The MDS saves write_pos lazily.
    if is_deleted:
        damage.delete_objects(cluster, damage.list_journal_objects(cluster, 0)[-1:])
    recover_and_fence_on_request(cluster)
    assert_client_overwrites_nothing(cluster, client, descriptor)


@pytest.mark.parametrize("is_spliced", [True, False], ids=["spliced", "control"])
def test_client_of_a_spliced_session_event_overwrites_nothing(cluster, is_spliced):
    client, descriptor = open_file_on_own_host(cluster)
    suspend_client_and_fail_filesystem(cluster, client, descriptor)
    if is_spliced:
        arguments = ("event", "splice", "--type=SESSION", "summary")
        cluster.run_tool("cephfs-journal-tool", "--rank=cephfs:0", *arguments)
    recover_and_fence_on_request(cluster)
    assert_client_overwrites_nothing(cluster, client, descriptor)
