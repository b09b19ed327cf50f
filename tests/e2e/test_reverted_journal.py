"""`mark_unfound_lost revert` returns a journal to an earlier version, which looks complete."""

import pytest

from harness.process import wait_until
from test_suspended_client import (
    assert_client_overwrites_nothing,
    run_named_steps,
    suspend_client_with_dirty_data,
)
from test_unfound_after_scan import OUTDATED_OSD, lose_dirfrag, query_pg, stop_osd


@pytest.mark.parametrize("is_reverted", [True, False], ids=["reverted", "control"])
def test_client_of_a_reverted_journal_overwrites_nothing(start_cluster, is_reverted):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object="200.00000001")["pgid"]
    old_client, descriptor = suspend_client_with_dirty_data(
        cluster, is_session_saved=False, before_mount=lambda: stop_osd(cluster, OUTDATED_OSD)
    )
    if is_reverted:
        cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    wait_until(
        lambda: len((pg := query_pg(cluster, pg_id))["acting"]) == 2 and "active" in pg["state"],
        "both OSDs have peered",
    )
    if is_reverted:
        lose_dirfrag(cluster, pg_id, "revert")
    if (result := cluster.recover_without_answer(expected_code=None if is_reverted else 0)).returncode != 0:
        run_named_steps(cluster, result)
    assert_client_overwrites_nothing(cluster, old_client, descriptor)
