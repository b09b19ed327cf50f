"""A journal object that is reverted to the version of a deep scrub's write has an OSD as its last writer."""

import pytest

from harness.process import wait_until
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object
from test_suspended_client import (
    assert_client_overwrites_nothing,
    run_named_steps,
    suspend_client_with_dirty_data,
)
from test_unfound_after_scan import OUTDATED_OSD, lose_dirfrag, query_pg, stop_osd


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])
def test_suspended_client_overwrites_nothing(start_cluster, is_scrubbed):
    conf = {**DIGEST_SCRUB_CONF, "osd_pool_default_min_size": 1}
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=conf)
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object="200.00000001")["pgid"]

    def stop_outdated_osd():
        if is_scrubbed:
            deep_scrub_object(cluster, cluster.metadata_pool, "200.00000001")
        stop_osd(cluster, OUTDATED_OSD)

    old_client, descriptor = suspend_client_with_dirty_data(
        cluster, is_session_saved=False, before_mount=stop_outdated_osd
    )
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    wait_until(
        lambda: len((pg := query_pg(cluster, pg_id))["acting"]) == 2 and "active" in pg["state"],
        "both OSDs have peered",
    )
    lose_dirfrag(cluster, pg_id, "revert")
    if (result := cluster.recover_without_answer(expected_code=None)).returncode != 0:
        run_named_steps(cluster, result)
    assert_client_overwrites_nothing(cluster, old_client, descriptor)
