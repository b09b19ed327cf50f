"""A client with one record of its address is blocklisted. Without any, it is listed or needs the check."""

import itertools
import os

import pytest

from harness import damage, faults, objects
from harness.process import suspend_process
from test_suspended_client import CLIENT_HOST_IP, assert_client_overwrites_nothing, run_named_steps


def open_file_on_own_host(cluster):
    """Returns a client with the address CLIENT_HOST_IP, and its descriptor of /file."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {**faults.SHIM_ENVIRONMENT, "FAULT_SOURCE_IP": CLIENT_HOST_IP}.items():
            patch.setenv(name, value)
        client = cluster.mount_client({"client_oc_max_dirty_age": "3600"})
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
    suspend_process(client._process.pid)
    cluster.stop_daemons("mds", "mon")
    cluster.start_daemons("mon")
    cluster.fail_filesystem()


@pytest.fixture(autouse=True)
def create_file(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()


@pytest.mark.parametrize("is_key_lost", [True, False], ids=["lost-key", "control"])
def test_client_that_only_the_session_map_records_overwrites_nothing(cluster, is_key_lost):
    client, descriptor = open_file_on_own_host(cluster)
    fill_journal_object(cluster)
    cluster.flush_journals()  # It trims the object with the session's event.
    suspend_client_and_fail_filesystem(cluster, client, descriptor)
    if is_key_lost:
        for key in objects.read_omap(cluster.open_pool(cluster.metadata_pool), "mds0_sessionmap"):
            damage.set_omap_value(cluster, "mds0_sessionmap", key, None)
        run_named_steps(cluster, cluster.recover_without_answer())
    else:
        cluster.recover_filesystem(client_answer="ignore")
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
    cluster.recover_filesystem(client_answer="blocklist" if is_deleted else "ignore")
    assert_client_overwrites_nothing(cluster, client, descriptor)
