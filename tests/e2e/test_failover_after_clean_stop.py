"""A failover of a rank that has resumed from the state `stopped`."""

import re

import pytest

from harness import checks, faults
from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_clean_stop import (
    CLEAN_STOP_CONF,
    set_filesystem_option,
    skip_interlock_errors,
    stop_standbys,
    take_filesystem_down,
)


def create_and_stop_filesystem(cluster):
    with cluster.mount_client() as client:
        for name in ("north", "south"):
            client.make_directories(f"/staging/queue/{name}")
    take_filesystem_down(cluster)


def assert_rank_survives_failover(cluster):
    skip_interlock_errors(cluster)
    checks.assert_no_mds_damage(cluster)
    assert_tree_survives_failover(cluster)


def assert_tree_survives_failover(cluster):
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


@pytest.mark.parametrize("journal_state", ["unflushed", "flushed"])
def test_rank_that_a_recovery_has_resumed_survives_a_failover(cluster, journal_state):
    create_and_stop_filesystem(cluster)
    cluster.recover_filesystem()
    if journal_state == "flushed":
        cluster.flush_journals()
    assert_rank_survives_failover(cluster)


def test_daemons_that_start_during_the_reopening(cluster):
    create_and_stop_filesystem(cluster)
    stop_standbys(cluster)
    process = cluster.start_nsrebuild("recover", "--yes")
    wait_until(lambda: "start more MDS daemons" in process.log_path.read_text(), "the recovery waits")
    cluster.start_daemons("mds")
    faults.resume_until_exit(process)
    assert_rank_survives_failover(cluster)


@pytest.mark.parametrize("next_options", [(), ("--restart",)], ids=["resumed", "restarted"])
def test_operator_reverts_the_down_flag_after_a_killed_recovery(cluster, next_options):
    create_and_stop_filesystem(cluster)
    process = faults.start_until_logged(cluster, "rank 0 is stopped", "recover", "--yes")
    process.kill()
    process.wait()
    set_filesystem_option(cluster, "down", "false")
    set_filesystem_option(cluster, "joinable", "true")
    wait_until(lambda: cluster.get_mds_map()["damaged"], "the interlock stops the first daemon")
    cluster.run_nsrebuild("recover", "--yes", *next_options)
    assert_rank_survives_failover(cluster)


def test_rank_that_the_operator_resumes_as_undo_advises_survives_a_failover(start_cluster):
    """`undo` leaves the prior state, from which a stock MDS needs a flush, also without any job."""
    cluster = start_cluster(conf=CLEAN_STOP_CONF)

    def read_state():
        mds_map = cluster.get_mds_map()
        hashes = [faults.hash_pool(cluster, pool) for pool in (cluster.metadata_pool, cluster.data_pool)]
        return hashes, {key: mds_map[key] for key in ("in", "stopped", "failed", "damaged", "max_mds")}

    create_and_stop_filesystem(cluster)
    expected_state = read_state()
    cluster.run_nsrebuild("plan")
    advice = cluster.run_nsrebuild("undo").stdout
    assert read_state() == expected_state

    for command in re.findall(r"^  (ceph .*)", advice, re.MULTILINE):
        cluster.run_tool(*command.split())
    cluster.wait_until_active()
    cluster.run_tool(*re.search("`(ceph tell .*?)`", advice)[1].replace("RANK", "0").split())
    assert_tree_survives_failover(cluster)
