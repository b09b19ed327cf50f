"""A file's writable range is the only trace of a session whose key the session map has lost."""

import os

import pytest

from harness import damage, objects
from test_client_check_of_deleted_file import trim_session_events
from test_suspended_client import assert_client_overwrites_nothing
from test_unnoticed_session_loss import (
    fill_journal_object,
    mount_on_own_host,
    recover_and_fence_on_request,
    suspend_client_and_fail_filesystem,
)


@pytest.mark.parametrize("variant", ["opened-after-trimming", "lost-open-file-table"])
def test_writer_that_no_open_file_table_lists_overwrites_nothing(cluster, variant):
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    client = mount_on_own_host(cluster)
    if variant == "lost-open-file-table":
        descriptor = client.open("/file", os.O_WRONLY, 0)
    fill_journal_object(cluster)
    cluster.flush_journals()
    if variant == "opened-after-trimming":
        descriptor = client.open("/file", os.O_WRONLY, 0)
    suspend_client_and_fail_filesystem(cluster, client, descriptor)
    for key in objects.read_omap(cluster.open_pool(cluster.metadata_pool), "mds0_sessionmap"):
        damage.set_omap_value(cluster, "mds0_sessionmap", key, None)
    if variant == "lost-open-file-table":
        damage.delete_objects(cluster, ["mds0_openfiles.0"])
    recover_and_fence_on_request(cluster)
    assert_client_overwrites_nothing(cluster, client, descriptor)


def test_range_of_a_session_that_ended_long_ago_needs_no_answer(cluster):
    """An MDS clears the range of a lost session only if the file is in its cache."""
    client = cluster.mount_client()
    client.make_directories("/directory")
    descriptor = client.open("/directory/file", os.O_CREAT | os.O_WRONLY, 0o644)
    client.write(descriptor, b"data", 0)
    client.sync_fs()
    client._process.kill()
    cluster.fail_flushed_filesystem()
    cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", "session")
    damage.delete_objects(cluster, ["mds0_openfiles.0"])
    cluster.start_replay()
    cluster.wait_until_active()
    trim_session_events(cluster)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem(expected_code=0)
    assert "open-for-writing" in [record["code"] for record in cluster.read_audit_log()]
