"""The RADOS store: its conformance with the in-memory store, and its errors."""

import pytest

from harness.process import BUILD_DIRECTORY, suspend_process

READ_EVIDENCE = BUILD_DIRECTORY / "read-evidence"


def test_rados_tests_pass(start_cluster):
    """The manager reports pool usage, without which no quota takes effect."""
    cluster = start_cluster(osds=3, cephx=True, manager=True)
    cluster.environment["NSREBUILD_TEST_CEPH_CONF"] = str(cluster.conf_path)
    cluster.run_tool(BUILD_DIRECTORY / "rados-tests", "--gtest_brief=1")


def test_connection_errors_name_their_cause(start_cluster):
    cluster = start_cluster(cephx=True)

    def read_as(client_id, *capabilities):
        keyring = cluster.directory / f"{client_id}.keyring"
        cluster.run_tool("ceph", "auth", "get-or-create", f"client.{client_id}", *capabilities, "-o", keyring)
        return read_with_arguments(f"--id {client_id} --keyring={keyring}")

    def read_with_arguments(ceph_args):
        with pytest.MonkeyPatch.context() as patch:
            patch.setitem(cluster.environment, "CEPH_ARGS", ceph_args)
            return cluster.run_tool(READ_EVIDENCE, expected_code=None, timeout=60).stderr

    assert read_as("reader", "mon", "allow r", "osd", "allow r") == ""
    assert "client.no-osd lacks an OSD capability" in read_as("no-osd", "mon", "allow r")
    assert "cannot authenticate to the Ceph monitors as client.no-mon" in read_as("no-mon", "osd", "allow r")
    assert "as client.unknown" in read_with_arguments("--name client.unknown")
    assert "/absent: No such file" in read_with_arguments(f"--keyring {cluster.directory}/absent")

    suspend_process(cluster.get_daemon_pid("mon.0"))
    assert "no Ceph monitor answered within 5 s" in read_with_arguments("")
