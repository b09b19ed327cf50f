"""A former client that is suspended during the job, and has data in its cache."""

import contextlib
import os
import re
import signal

import pytest

from harness import damage, faults, objects
from harness.process import NSREBUILD, suspend_process

CLIENT_HOST_IP = "127.0.0.2"


def suspend_client_with_dirty_data(cluster, is_session_saved, before_mount=lambda: None):
    """Returns the client, which has a host address of its own, and its descriptor of /file."""
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()
    before_mount()
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {**faults.SHIM_ENVIRONMENT, "FAULT_SOURCE_IP": CLIENT_HOST_IP}.items():
            patch.setenv(name, value)
        old_client = cluster.mount_client({"client_oc_max_dirty_age": "3600"})
    assert old_client.address.startswith(CLIENT_HOST_IP)
    descriptor = old_client.open("/file", os.O_WRONLY, 0)
    if is_session_saved:
        cluster.flush_journals()
    old_client.write(descriptor, b"stale", 0)
    suspend_process(old_client._process.pid)
    # The power event restarts the monitor too, which ends the client's monitor session.
    cluster.stop_daemons("mds", "mon")
    cluster.start_daemons("mon")
    cluster.fail_filesystem()
    return old_client, descriptor


def assert_client_overwrites_nothing(cluster, old_client, descriptor):
    with cluster.mount_client() as client:
        client.write_file("/file", b"fresh")
    old_client._process.send_signal(signal.SIGCONT)
    old_client.timeout = 10  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        old_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"fresh"


def run_named_steps(cluster, stopped_command):
    assert not cluster.get_mds_map()["up"]
    message = stopped_command.stderr.splitlines()[-1]
    fence_command, publish_command = re.findall(r"`((?:ceph|nsrebuild) [^`]+)`", message)
    cluster.run_tool(*fence_command.replace("HOST_IP", CLIENT_HOST_IP).split())
    cluster.run_tool(NSREBUILD, *publish_command.split()[1:], "--yes")


def test_lost_session_map_stops_reopening_and_names_a_step_that_fences_the_host(cluster):
    old_client, descriptor = suspend_client_with_dirty_data(cluster, is_session_saved=True)
    damage.overwrite_journal(cluster, 0, include_header=True)
    damage.delete_objects(cluster, ["mds0_sessionmap"])
    run_named_steps(cluster, cluster.recover_without_answer())
    assert_client_overwrites_nothing(cluster, old_client, descriptor)


@pytest.mark.parametrize("is_session_saved", [True, False], ids=["saved", "only-journaled"])
def test_client_of_a_lost_journal_overwrites_nothing(cluster, is_session_saved):
    old_client, descriptor = suspend_client_with_dirty_data(cluster, is_session_saved)
    damage.overwrite_journal(cluster, 0, include_header=True)
    if is_session_saved:
        cluster.recover_filesystem("--ambiguous-clients=ignore", expected_code=0)
    else:
        run_named_steps(cluster, cluster.recover_without_answer())
    assert_client_overwrites_nothing(cluster, old_client, descriptor)


def test_client_of_a_journal_that_looks_complete_overwrites_nothing(cluster):
    """The journal's objects return to their state before the session, as from an outdated replica."""
    saved_objects = {}

    def save_journal():
        pool = cluster.open_pool(cluster.metadata_pool)
        for name in damage.list_journal_objects(cluster, 0):
            saved_objects[name] = objects.read_object(pool, name)

    old_client, descriptor = suspend_client_with_dirty_data(cluster, False, before_mount=save_journal)
    for name, data in saved_objects.items():
        cluster.open_pool(cluster.metadata_pool).write_full(name, data)
    run_named_steps(cluster, cluster.recover_without_answer())
    assert_client_overwrites_nothing(cluster, old_client, descriptor)
