"""A publication is killed, and its writes stay because a part of its state is lost.

The second pass has not stored the dentry of a promoted hard link. The successor must not take the backtrace
that names it for a forged one or for a lost rename.
"""

import time

import pytest

from harness import faults
from harness.process import wait_for_later_second
from harness.replacement import LOST_STATE_PATTERNS, PUBLISHER_KILLS, delete_job_state


def create_link_to_journaled_stray(cluster):
    """Returns the entry of /links/link, whose directory is newer than the mtime of its object."""
    with cluster.mount_client() as client:
        client.make_directories("/primary")
        client.write_file("/primary/file", b"data")
        client.chown("/primary/file", 1001, 2002)
    cluster.flush_journals()
    wait_for_later_second(time.time() + 1)
    with cluster.mount_client() as client:
        client.make_directories("/links")
        client.link("/primary/file", "/links/link")
        expected = client.snapshot_tree()["/links/link"]
    cluster.flush_journals()
    # The MDS reintegrates a stray as soon as one of its links is cached.
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.unlink("/primary/file")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return expected


@pytest.mark.parametrize("lost_state", LOST_STATE_PATTERNS)
@pytest.mark.parametrize("last_write", PUBLISHER_KILLS)
def test_promoted_link_keeps_its_name_and_mode(cluster, monkeypatch, last_write, lost_state):
    """The parameter `none` is the control."""
    expected = create_link_to_journaled_stray(cluster)
    cluster.run_nsrebuild("plan")
    assert "link-promoted" in {record["code"] for record in cluster.read_audit_log()}
    monkeypatch.setattr(faults, "WORKER_OPTIONS", ("--threads", 1))  # Each pass then has one commit.
    PUBLISHER_KILLS[last_write](cluster)
    delete_job_state(cluster, lost_state)

    cluster.recover_filesystem("--restart")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    entry = cluster.snapshot_tree().get("/links/link")
    assert entry and (entry.uid, entry.mode, entry.content) == (
        expected.uid,
        expected.mode,
        expected.content,
    ), f"the job's own backtrace has displaced or restricted /links/link: {entry}, {findings}"
