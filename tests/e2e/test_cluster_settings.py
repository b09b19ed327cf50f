"""Clusters unlike those of the lab: default timers, tight limits, standby-replay and cache tiers."""

import os

import pytest

from harness import checks, damage, faults
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, exclude_subtree

# The defaults of the options that the lab changes in order to save time.
DEFAULT_TIMERS = {
    "mon_tick_interval": 5,
    "paxos_propose_interval": 1,
    "paxos_min_wait": 0.05,
    "mds_bal_interval": 10,
    "mds_tick_interval": 5,
    "mds_beacon_interval": 4,
    "mds_beacon_grace": 15,
    "osd_max_scrubs": 1,
}
TIGHT_LIMITS = {
    "osd_max_omap_entries_per_request": 7,
    "osd_max_omap_bytes_per_request": 2000,
    "osd_max_pgls": 5,
    "osd_max_write_size": 16,
    "osd_client_message_cap": 8,
    "ms_inject_socket_failures": 500,  # Forces resends.
    "ms_client_mode": "secure",
    "bluestore_compression_mode": "force",
}


def create_projects(filesystem):
    filesystem.make_directories("/coded")
    filesystem.setxattr("/coded", "ceph.dir.layout.pool", b"coded", 0)
    for project in ("coded", "plain"):
        filesystem.make_directories(f"/{project}/lost")
        filesystem.write_file(f"/{project}/large", os.urandom(9 << 20))
        for index in range(40):
            filesystem.write_file(f"/{project}/file-{index}", b"kept")
            filesystem.write_file(f"/{project}/lost/file-{index}", b"rebuilt")


def add_erasure_coded_pool(cluster, data_chunk_count=2):
    profile = [f"k={data_chunk_count}", "m=1", "crush-failure-domain=osd"]
    cluster.run_monitor_command("osd erasure-code-profile set", name="coded", profile=profile)
    cluster.run_monitor_command(
        "osd pool create", pool="coded", pg_num=4, pool_type="erasure", erasure_code_profile="coded"
    )
    cluster.run_monitor_command("osd pool set", pool="coded", var="allow_ec_overwrites", val="true")
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="coded")


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_recovery_with_default_timers_tight_limits_and_erasure_coding(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, cephx=True, conf=DEFAULT_TIMERS | TIGHT_LIMITS)
    add_erasure_coded_pool(cluster)
    with cluster.mount_client() as client:
        client.call_function(create_projects)
        expected = client.snapshot_tree()
    cluster.flush_journals()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, expected["/coded/lost"].inode, expected["/plain/lost"].inode)

    cluster.run_nsrebuild("plan")
    content = os.urandom(20 << 20)
    with Mount(cluster, "--read-write") as mount:
        assert len(os.listdir(mount / "coded")) == 42
        (mount / "coded/written").write_bytes(content)
        os.truncate(mount / "coded/written", 5_000_001)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/coded/written") == content[:5_000_001]
        client.unlink("/coded/written")
        assert_trees_equal(exclude_subtree(client.snapshot_tree()), expected, DATA_FIELDS)
    checks.assert_scrub_clean(cluster)


def find_standby_replay_daemon(cluster):
    daemons = cluster.get_mds_map()["info"].values()
    return next((daemon for daemon in daemons if daemon["state"] == "up:standby-replay"), None)


def restart_standby_replay_daemon(cluster):
    """It then has the highest id, so `fs fail` removes it last, which resets last_failure_osd_epoch to 0."""
    old = wait_until(lambda: find_standby_replay_daemon(cluster), "a daemon is in standby-replay")
    cluster.stop_daemons(f"mds.{old['name']}")
    cluster.start_daemons("mds")
    wait_until(lambda: (find_standby_replay_daemon(cluster) or old)["gid"] != old["gid"], "it has restarted")


def test_standby_replay_hides_no_mds(cluster):
    name = cluster.filesystem_name
    cluster.run_monitor_command("fs set", fs_name=name, var="allow_standby_replay", val="true")
    restart_standby_replay_daemon(cluster)
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.fail_filesystem()
    assert not cluster.query_nsrebuild("status")["stale_reason"]

    cluster.replay_journals()
    restart_standby_replay_daemon(cluster)
    cluster.fail_filesystem()
    assert cluster.get_mds_map()["last_failure_osd_epoch"] == 0
    assert "an MDS has run" in cluster.query_nsrebuild("status")["stale_reason"]

    cluster.replay_journals()
    wait_until(lambda: find_standby_replay_daemon(cluster), "a daemon is in standby-replay")
    cluster.run_monitor_command("fs set", fs_name=name, var="joinable", val="false")
    cluster.run_monitor_command("mds fail", role_or_gid=f"{name}:0")
    assert not cluster.get_mds_map()["up"]
    assert "up:standby-replay" in cluster.run_nsrebuild("plan", expected_code=faults.EXIT_REFUSED).stderr


def test_pool_with_a_cache_tier_is_refused_until_the_tier_is_flushed(start_cluster):
    # With a message cap, the only OSD deadlocks on the requests that the tier forwards to it.
    cluster = start_cluster(conf={"osd_client_message_cap": 0})
    pools = {"pool": cluster.data_pool, "tierpool": "tier"}
    cluster.run_monitor_command("osd pool create", pool="tier", pg_num=2)
    cluster.run_monitor_command("osd tier add", **pools)
    cluster.run_monitor_command("osd tier cache-mode", pool="tier", mode="writeback")
    cluster.run_monitor_command("osd tier set-overlay", pool=cluster.data_pool, overlaypool="tier")
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", b"content")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/lost"].inode)
    assert cluster.list_objects(cluster.data_pool) == []
    assert "cache tier" in cluster.recover_filesystem(expected_code=faults.EXIT_REFUSED).stderr
    assert "cache tier" in cluster.run_nsrebuild("verify", expected_code=faults.EXIT_REFUSED).stderr

    cluster.run_tool("rados", "-p", "tier", "cache-flush-evict-all")
    cluster.run_tool("ceph", "osd", "tier", "remove-overlay", cluster.data_pool)
    cluster.recover_filesystem()
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), expected, DATA_FIELDS)


def test_state_pool_fits_under_the_pg_limit(start_cluster):
    """The monitors count at least 3 OSDs, so they permit 21 PGs. The filesystem has 16."""
    cluster = start_cluster(pgs=8, conf={"mon_max_pg_per_osd": 7, "osd_max_pg_per_osd_hard_ratio": 10})
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert cluster.run_monitor_command("osd pool get", pool="nsrebuild.cephfs", var="pg_num")["pg_num"] == 4


def test_reopening_reverts_the_down_flag(start_cluster):
    cluster = start_cluster(ranks=2)
    cluster.fail_filesystem()
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="down", val="true")
    cluster.recover_filesystem()
    assert cluster.get_mds_map()["max_mds"] == 2
    checks.assert_ranks_active(cluster)


@pytest.mark.parametrize("is_reset", [True, False], ids=["fs-reset", "max-mds"])
def test_stopped_rank_loses_no_update(start_cluster, is_reset):
    """`fs reset` marks rank 1 as stopped while its journal still holds updates."""
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/pinned")
        client.write_file("/pinned/old-name", b"renamed")
        cluster.pin_directory(client, "/pinned", 1)
        cluster.flush_journals()
        client.rename("/pinned/old-name", "/pinned/new-name")
        client.write_file("/pinned/created", b"created")
        expected = client.snapshot_tree()
    name = cluster.filesystem_name
    cluster.rank_count = 1
    if is_reset:
        cluster.crash_mds_daemons()
        cluster.run_monitor_command("fs fail", fs_name=name)
        cluster.run_monitor_command("fs reset", fs_name=name, yes_i_really_mean_it=True)
        cluster.fail_filesystem()
    else:
        cluster.run_monitor_command("fs set", fs_name=name, var="max_mds", val="1")
        wait_until(lambda: cluster.get_mds_map()["stopped"] == [1], "rank 1 has stopped")
        cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    assert is_reset or cluster.read_audit_log() == []
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)

    cluster.rank_count = 2
    cluster.run_monitor_command("fs set", fs_name=name, var="max_mds", val="2")
    cluster.wait_until_active()
    assert_trees_equal(checks.assert_usable(cluster), expected, DATA_FIELDS)
