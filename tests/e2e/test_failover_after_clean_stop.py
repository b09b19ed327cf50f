"""A failover of a rank that has resumed from the state `stopped`."""

import pytest

from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_clean_stop import CLEAN_STOP_CONF, take_filesystem_down


@pytest.mark.parametrize("journal_state", ["unflushed", "flushed"])
def test_rank_that_a_recovery_has_resumed_survives_a_failover(start_cluster, journal_state):
    cluster = start_cluster(conf=CLEAN_STOP_CONF)
    with cluster.mount_client() as client:
        for name in ("north", "south"):
            client.make_directories(f"/staging/queue/{name}")
    take_filesystem_down(cluster)
    cluster.recover_filesystem()
    if journal_state == "flushed":
        cluster.flush_journals()
    with cluster.mount_client() as client:
        for name in ("north", "south"):
            client.rmdir(f"/staging/queue/{name}")
        client.sync_fs()
        expected_tree = client.snapshot_tree()

    cluster.fail_filesystem()
    cluster.start_replay()
    wait_until(lambda: cluster.get_active_daemons() or cluster.get_mds_map()["damaged"], "rank 0 settles")
    assert cluster.get_mds_map()["damaged"] == []
    assert_trees_equal(cluster.snapshot_tree(), expected_tree)
