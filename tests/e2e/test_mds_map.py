"""The ranks and pools of a filesystem whose MDS map is wrong, and the ranks' objects under later use."""

import errno

import pytest

from harness import damage, faults
from harness.checks import (
    assert_no_inode_reuse,
    assert_no_mds_damage,
    assert_recovery_changes_nothing,
    assert_scrub_clean,
    assert_usable,
)
from harness.mds_map import attach_data_pool, recreate_mds_map, set_rank_count
from harness.objects import parse_inode, read_namespace_versions
from harness.process import wait_until
from harness.tree import assert_trees_equal, exclude_subtree

REFUSED = 3
INCONSISTENT = 4


def create_pinned_files(cluster, client):
    for rank in range(cluster.rank_count):
        client.make_directories(f"/rank{rank}/nested")
        cluster.pin_directory(client, f"/rank{rank}", rank)
        for index in range(5):
            client.write_file(f"/rank{rank}/{index}", f"file {index} of rank {rank}".encode())
    client.sync_fs()


def crash_with_unflushed_renames(cluster):
    """Returns the tree, in which each rank has a rename that is only in its journal."""
    client = cluster.mount_client()
    create_pinned_files(cluster, client)
    cluster.flush_journals()
    for rank in range(cluster.rank_count):
        client.rename(f"/rank{rank}/0", f"/rank{rank}/nested/renamed")
    client.sync_fs()
    tree = client.snapshot_tree("/")
    cluster.crash_mds_daemons()
    return tree


def crash_and_recreate_mds_map(cluster, max_mds=1):
    """Returns the tree of `crash_with_unflushed_renames`."""
    tree = crash_with_unflushed_renames(cluster)
    cluster.run_monitor_command("fs fail", fs_name=cluster.filesystem_name)
    recreate_mds_map(cluster)
    # This also makes the filesystem joinable, so no MDS may be running.
    cluster.run_tool("ceph", "fs", "set", cluster.filesystem_name, "max_mds", max_mds)
    cluster.fail_filesystem()
    return tree


@pytest.mark.parametrize(("rank_count", "max_mds"), [(2, 1), (3, 2)])
def test_ranks_that_the_mds_map_lacks_are_replayed_and_reuse_no_inode(start_cluster, rank_count, max_mds):
    cluster = start_cluster(ranks=rank_count)
    expected = crash_and_recreate_mds_map(cluster, max_mds)
    cluster.recover_filesystem()
    assert cluster.get_mds_map()["max_mds"] == len(cluster.get_active_daemons()) == max_mds
    set_rank_count(cluster, rank_count)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_max_mds_is_probed_before_an_mds_starts_and_is_always_confirmed(start_cluster):
    cluster = start_cluster(ranks=2, cephx=True)
    expected = crash_and_recreate_mds_map(cluster)
    cluster.run_nsrebuild("plan")
    commands = ("'osd blocklist'", "'fs set' with var=joinable", "'mds repaired'", "sessions")
    monitor_capability = "allow r, allow service log w" + "".join(
        f", allow command {text}" for text in commands
    )
    key = cluster.create_key("operator", monitor_capability, "allow rw")
    assert "capability" in cluster.recover_filesystem(*key, expected_code=REFUSED).stderr
    assert not cluster.get_mds_map()["up"]

    log_path = cluster.directory / "log" / "cluster.log"
    log_offset = len(log_path.read_text())
    cluster.recover_filesystem()
    # Ceph 20 refuses the command without the confirmation while an MDS has a health warning.
    log_lines = log_path.read_text()[log_offset:].split("\n")
    lines = [line for line in log_lines if '"max_mds"' in line]
    assert lines and all("yes_i_really_mean_it" in line for line in lines)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_rank_that_only_inode_numbers_reveal_reuses_none(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        create_pinned_files(cluster, client)
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    recreate_mds_map(cluster)
    rank_inodes = {0x101, 0x201, 0x401, 0x501, *range(0x60A, 0x614)}
    names = cluster.list_objects(cluster.metadata_pool)
    damage.delete_objects(
        cluster,
        [name for name in names if name.startswith(("mds1_", "101.")) or parse_inode(name) in rank_inodes],
    )
    cluster.recover_filesystem()
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def kill_registration_that_waits_for_a_daemon(cluster):
    """Returns the tree."""
    expected = crash_and_recreate_mds_map(cluster)
    cluster.stop_daemons("mds.m1")
    cluster.run_tool("ceph", "mds", "fail", "m1")
    command = cluster.start_nsrebuild("recover", "--yes")
    wait_until(
        lambda: "lacked, to start; start more" in cluster.run_nsrebuild("status", expected_code=None).stdout,
        "the command waits for a second daemon",
    )
    command.kill()
    return expected


def test_rank_registration_waits_for_a_daemon_and_resumes_after_a_kill(start_cluster):
    cluster = start_cluster(ranks=2, standbys=0)
    expected = kill_registration_that_waits_for_a_daemon(cluster)
    assert cluster.get_mds_map()["max_mds"] == 1
    assert "not registered all ranks" in cluster.run_nsrebuild("cleanup", expected_code=REFUSED).stderr

    cluster.start_daemons("mds")
    faults.start_until_logged(cluster, "restoring the inode table of rank 1", "recover", "--yes").kill()
    cluster.recover_filesystem()
    assert cluster.query_nsrebuild("status")["job"] == 1
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_interrupted_rank_registration_lets_no_client_overwrite_a_file(start_cluster):
    cluster = start_cluster(ranks=2, standbys=0)
    expected = kill_registration_that_waits_for_a_daemon(cluster)
    # As if it had been killed just after it raised max_mds.
    cluster.start_daemons("mds")
    set_rank_count(cluster, 2)

    with cluster.mount_client() as client:
        assert client.read_file("/rank1/1") == b"file 1 of rank 1"
        with pytest.raises(OSError) as failure:
            client.write_file("/rank1/new", b"new")
    assert failure.value.errno == errno.EROFS
    cluster.run_nsrebuild("recover", "--yes")
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_snapshot_keeps_the_stray_directory_of_a_rank_that_the_mds_map_lacks(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        create_pinned_files(cluster, client)
        client.make_directories("/rank1/removed")
        client.write_file("/rank1/removed/file", b"snapshot data")
        client.sync_fs()
        client.mkdir("/rank1/.snap/first", 0o755)
        removed_inode = client.get_inode("/rank1/removed")
        client.remove_tree("/rank1/removed")
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    recreate_mds_map(cluster)
    cluster.recover_filesystem()
    for rank_count in (1, 2):
        set_rank_count(cluster, rank_count)
        tree = cluster.snapshot_tree()
        # The removed file is in lost+found if its purge was still queued.
        assert_trees_equal(exclude_subtree(tree, "/lost+found"), expected)
        assert removed_inode not in {entry.inode for entry in tree.values()}
        with cluster.mount_client() as client:
            assert client.read_file("/rank1/.snap/first/removed/file") == b"snapshot data"
    assert_scrub_clean(cluster)
    assert_recovery_changes_nothing(cluster)


@pytest.mark.parametrize(
    ("lost_objects", "violations"),
    [
        ([], set()),
        (["mds1_sessionmap"], {"missing_table"}),
        (
            ["mds1_inotable", "501.00000000", "101.00000000.inode", "60a.00000000"],
            {"missing_table", "missing_base_inode", "missing_fragment", "unreachable_inode"},
        ),
    ],
    ids=["nothing", "session_map", "other_objects"],
)
def test_lost_objects_of_a_stopped_rank_are_repaired(start_cluster, lost_objects, violations):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        create_pinned_files(cluster, client)
    set_rank_count(cluster, 1)
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, lost_objects)
    report = cluster.query_nsrebuild("verify", expected_code=None)
    cluster.recover_filesystem()
    assert lost_objects or cluster.read_audit_log() == []
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)
    assert {violation["code"] for violation in report["violations"]} == violations


@pytest.mark.parametrize("rank_count", [1, 2])
def test_failover_works_after_a_flush_that_precedes_the_first_mount(start_cluster, rank_count):
    cluster = start_cluster(ranks=rank_count)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    cluster.flush_journals()
    client = cluster.mount_client()
    create_pinned_files(cluster, client)
    expected = client.snapshot_tree("/")
    cluster.crash_mds_daemons()
    cluster.replay_journals()
    assert_trees_equal(cluster.snapshot_tree(), expected)
    assert_no_inode_reuse(cluster, expected)
    assert_no_mds_damage(cluster)


def create_second_pool_file(cluster):
    """Returns the tree of the failed filesystem. Only the second pool's backtrace has the file's new name."""
    attach_data_pool(cluster, "second")
    with cluster.mount_client() as client:
        client.write_file("/plain", b"first pool data")
        client.make_directories("/bulk")
        client.setxattr("/bulk", "ceph.dir.layout.pool", b"second", 0)
        client.write_file("/bulk/old-name", b"second pool data")
        client.removexattr("/bulk", "ceph.dir.layout")
        client.sync_fs()
        cluster.flush_journals()
        client.rename("/bulk/old-name", "/bulk/file")
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    return tree


@pytest.mark.parametrize("is_dentry_lost", [False, True])
def test_data_pool_that_the_mds_map_lacks_is_named_and_its_files_are_kept(cluster, is_dentry_lost):
    tree = create_second_pool_file(cluster)
    recreate_mds_map(cluster)
    if is_dentry_lost:
        damage.delete_dirfrags(cluster, tree["/bulk"].inode)
    versions = read_namespace_versions(cluster)
    message = cluster.recover_filesystem(expected_code=REFUSED).stderr.strip().split("\n")[-1]
    assert "1 inodes" in message and "`ceph fs add_data_pool cephfs second`" in message
    assert read_namespace_versions(cluster) == versions
    report = cluster.query_nsrebuild("verify", expected_code=INCONSISTENT)
    assert is_dentry_lost or [violation["code"] for violation in report["violations"]] == ["unknown_pool"]

    attach_data_pool(cluster, "second")
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/bulk/file") == b"second pool data"
    assert assert_usable(cluster, recover_again=False).keys() == tree.keys()


def test_unused_pool_that_the_mds_map_lacks_is_no_reason_to_refuse(cluster):
    attach_data_pool(cluster, "second")
    with cluster.mount_client() as client:
        client.write_file("/file", b"")
        for pool in ("second", cluster.data_pool):
            client.setxattr("/file", "ceph.file.layout.pool", pool.encode(), 0)
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    recreate_mds_map(cluster)
    cluster.recover_filesystem()
    assert cluster.read_audit_log() == []
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_mds_map_with_another_first_data_pool_keeps_every_file(cluster):
    expected = create_second_pool_file(cluster)
    recreate_mds_map(cluster, first_data_pool="second")
    refusal = cluster.recover_filesystem(expected_code=REFUSED)
    assert f"add_data_pool cephfs {cluster.data_pool}" in refusal.stderr.strip().split("\n")[-1]
    attach_data_pool(cluster, cluster.data_pool)
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_job_survives_the_crash_of_a_registered_rank_while_it_stops(start_cluster):
    """A stock MDS can abort at that point if the root inode arrives late from rank 0."""
    cluster = start_cluster(standbys=2, conf={"mds_tick_interval": 5, "debug_mds": 7})
    set_rank_count(cluster, 2)
    expected = crash_and_recreate_mds_map(cluster)
    command = faults.start_until_logged(cluster, "the MDS map lacks rank 1;", "recover", "--yes")
    cluster.wait_until_active()
    root_rank_pid = cluster.get_daemon_pid(cluster.get_active_daemons()[0])
    faults.inject_fault(cluster, "pause", root_rank_pid)
    faults.lift_fault(cluster, "pause", command.pid)

    def is_logged(text):
        return any(text in path.read_bytes() for path in cluster.directory.glob("log/mds.*.log"))

    wait_until(lambda: is_logged(b"capping the mdlog"), "rank 1 has trimmed its last journal segment")
    (name,) = (info["name"] for info in cluster.get_mds_map()["info"].values() if info["rank"] == 1)
    cluster.stop_daemons(f"mds.{name}")
    faults.lift_fault(cluster, "pause", root_rank_pid)
    cluster.start_daemons("mds")
    faults.resume_until_exit(command)
    set_rank_count(cluster, 2)
    assert_trees_equal(cluster.snapshot_tree(), expected)
