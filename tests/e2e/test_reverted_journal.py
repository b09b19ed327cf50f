"""`mark_unfound_lost revert` returns a journal to an earlier version, which looks complete."""

import pytest

from harness.golden import STATE_POOL
from harness.pgs import stop_osd
from test_suspended_client import (
    assert_client_overwrites_nothing,
    run_named_steps,
    suspend_client_with_dirty_data,
)
from test_unfound_after_scan import OUTDATED_OSD, lose_dirfrag


def start_replicated_cluster(start_cluster):
    """Returns the cluster, and the PG of rank 0's journal, whose primary is not OUTDATED_OSD."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object="200.00000001")["pgid"]
    return cluster, pg_id


def revert_journal(cluster, pg_id):
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    lose_dirfrag(cluster, pg_id, "revert")


def list_finding_codes(cluster):
    return {record["code"] for record in cluster.read_audit_log()}


@pytest.mark.parametrize("history", ["first-job", "undone-job-in-other-pool", "undone-job-and-lost-counter"])
def test_client_of_a_reverted_journal_overwrites_nothing(start_cluster, history):
    """`undo` rewrites the journal's objects, after which not even their versions show the revert."""
    cluster, pg_id = start_replicated_cluster(start_cluster)
    old_client, descriptor = suspend_client_with_dirty_data(
        cluster, is_session_saved=False, before_mount=lambda: stop_osd(cluster, OUTDATED_OSD)
    )
    revert_journal(cluster, pg_id)
    if history != "first-job":
        cluster.recover_filesystem("--keep-offline")
        cluster.run_nsrebuild("undo")
    if history == "undone-job-and-lost-counter":
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")
        cluster.open_pool(STATE_POOL).remove_object("fs1")
    options = ("--state-pool", "second") if history == "undone-job-in-other-pool" else ()

    run_named_steps(cluster, cluster.recover_without_answer(*options))

    if history == "first-job":
        assert "journal-damaged" in list_finding_codes(cluster)
    assert_client_overwrites_nothing(cluster, old_client, descriptor)


@pytest.mark.parametrize("has_cleanup", [False, True], ids=["undo", "cleanup"])
def test_reverted_journal_is_reported_after_undo(start_cluster, has_cleanup):
    """The revert discards a chmod. The first job is the control."""
    cluster, pg_id = start_replicated_cluster(start_cluster)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.flush_journals()
    client = cluster.mount_client()
    stop_osd(cluster, OUTDATED_OSD)
    client.chmod("/file", 0o600)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    revert_journal(cluster, pg_id)
    cluster.recover_filesystem("--keep-offline")
    assert "journal-damaged" in list_finding_codes(cluster)
    cluster.run_nsrebuild("undo")
    if has_cleanup:
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/file"].mode == 0o644
    assert "journal-damaged" in list_finding_codes(cluster), "the second job reports no journal damage"
