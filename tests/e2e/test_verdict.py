"""The verdict "No damage" needs replay to give the planned tree and tables."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name, read_object, read_object_versions, read_omap
from harness.process import wait_until

FILE_COUNT = 20
JOURNAL_OBJECT_SIZE = 4 << 20


def get_verdict(cluster):
    cluster.run_nsrebuild("plan")
    return cluster.query_nsrebuild("status")["plan"]["verdict"]


def list_damage_codes(cluster):
    return {record["code"] for record in cluster.read_audit_log() if not record.get("is_replay")}


def journal_later_updates(cluster, update):
    """Lets an MDS serve `update(client)`, and fails it before it stores the result."""
    cluster.replay_journals()
    with cluster.mount_client() as client:
        update(client)
    cluster.fail_filesystem()


@pytest.mark.parametrize("table_damage", ["reset", "older_copy", None])
def test_inode_table_must_cover_the_inodes_after_replay(cluster, table_damage):
    pool = cluster.open_pool(cluster.metadata_pool)
    old_table = read_object(pool, "mds0_inotable")
    with cluster.mount_client() as client:
        for index in range(FILE_COUNT):
            client.write_file(f"/old{index}", b"old")
    cluster.fail_flushed_filesystem()
    journal_later_updates(cluster, lambda client: client.write_file("/journaled", b"new"))
    if table_damage == "reset":
        cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", "inode")
    elif table_damage == "older_copy":
        pool.write_full("mds0_inotable", old_table)

    assert get_verdict(cluster) == ("repairable" if table_damage else "no-damage")
    assert list_damage_codes(cluster) == ({"inode-table"} if table_damage else set())


@pytest.mark.parametrize("is_reset", [True, False])
def test_snap_table_must_list_the_snapshots_after_replay(cluster, is_reset):
    with cluster.mount_client() as client:
        client.make_directories("/data")
        client.write_file("/data/file", b"v1")
        client.mkdir("/data/.snap/stored", 0o755)
    cluster.fail_flushed_filesystem()
    if is_reset:
        cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", "snap")
    else:
        journal_later_updates(cluster, lambda client: client.mkdir("/data/.snap/journaled", 0o755))

    assert get_verdict(cluster) == ("repairable" if is_reset else "no-damage")
    assert list_damage_codes(cluster) == ({"snap-table"} if is_reset else set())


@pytest.mark.parametrize("dentry_damage", ["removed", "outdated", None])
def test_clean_copy_of_an_ancestor_does_not_replace_its_dentry(cluster, dentry_damage):
    pool = cluster.open_pool(cluster.metadata_pool)
    with cluster.mount_client() as client:
        client.make_directories("/a/b/c/d")
        client.write_file("/a/b/c/d/file", b"data")
        dirfrag = format_object_name(client.get_inode("/a"))
    cluster.flush_journals()
    old_dentry = read_omap(pool, dirfrag)["b_head"]
    with cluster.mount_client() as client:
        client.chmod("/a/b", 0o700)
    cluster.fail_flushed_filesystem()
    journal_later_updates(cluster, lambda client: client.setxattr("/a/b/c/d/file", "user.checked", b"1", 0))
    if dentry_damage:
        damage.set_omap_value(cluster, dirfrag, "b_head", old_dentry if dentry_damage == "outdated" else None)

    assert get_verdict(cluster) == ("repairable" if dentry_damage else "no-damage")


@pytest.mark.parametrize("is_rename_journaled", [False, True])
def test_duplicate_primary_dentry_needs_a_journaled_removal(cluster, is_rename_journaled):
    with cluster.mount_client() as client:
        for directory in ("/a", "/b"):
            client.make_directories(directory)
        client.write_file("/a/file", b"data")
        dirfrag = format_object_name(client.get_inode("/a"))
    cluster.fail_flushed_filesystem()
    old_dentry = read_omap(cluster.open_pool(cluster.metadata_pool), dirfrag)["file_head"]
    journal_later_updates(cluster, lambda client: client.rename("/a/file", "/b/file"))
    if not is_rename_journaled:
        cluster.replay_journals()
        cluster.fail_flushed_filesystem()
        damage.set_omap_value(cluster, dirfrag, "file_head", old_dentry)
    journal_later_updates(cluster, lambda client: client.chmod("/b/file", 0o640))

    assert get_verdict(cluster) == ("no-damage" if is_rename_journaled else "repairable")
    assert ("duplicate-primary" in list_damage_codes(cluster)) != is_rename_journaled


@pytest.mark.parametrize(
    "command, expected_verdict",
    [
        ("fs_reset", "repairable"),
        ("expire_pos", "damaged"),
        ("root_removal", "repairable"),
        (None, "no-damage"),
    ],
)
def test_state_that_an_mds_cannot_replay_is_damage(start_cluster, command, expected_verdict):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    client.make_directories("/seq/old")
    cluster.pin_directory(client, "/seq", 1)
    cluster.flush_journals()
    client.write_file("/seq/new", b"data")
    client.chmod("/", 0o751)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.run_tool("ceph", "fs", "fail", "cephfs")
    journal_tool = ("cephfs-journal-tool", "--rank=cephfs:1", "header")
    if command == "fs_reset":
        cluster.run_tool("ceph", "fs", "reset", "cephfs", "--yes-i-really-mean-it")
    elif command == "expire_pos":
        # The header's write_pos can lag behind the entries.
        end_position = JOURNAL_OBJECT_SIZE + cluster.open_pool(cluster.metadata_pool).stat("201.00000001")[0]
        for field in ("write_pos", "expire_pos"):
            cluster.run_tool(*journal_tool, "set", field, end_position)
    elif command == "root_removal":
        damage.delete_objects(cluster, ["1.00000000.inode"])
    cluster.fail_filesystem()

    assert get_verdict(cluster) == expected_verdict
    subtrees = cluster.query_nsrebuild("status")["plan"]["uncertain_subtrees"]
    assert [subtree["path"] for subtree in subtrees] == (["/seq"] if command == "expire_pos" else [])


def test_files_lost_in_an_earlier_journal_reset_are_damage(cluster):
    client = cluster.mount_client()
    for index in range(FILE_COUNT):
        client.write_file(f"/file{index}", b"data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", "session")
    cluster.replay_journals()
    assert list(cluster.snapshot_tree()) == ["/"]
    cluster.fail_flushed_filesystem()

    assert get_verdict(cluster) == "damaged"
    assert "no-backtrace" in list_damage_codes(cluster)


def plan_with_older_journal(cluster):
    """The journal and its header end before an update that the root's dirfrag has."""
    pool = cluster.open_pool(cluster.metadata_pool)
    with cluster.mount_client() as client:
        client.write_file("/old", b"data")
    older_objects = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    with cluster.mount_client() as client:
        client.write_file("/stored", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/lost", b"data")
    cluster.fail_filesystem()
    for name, data in older_objects.items():
        pool.write_full(name, data)
    return cluster.run_nsrebuild("plan").stdout


def test_older_copy_of_the_journal_is_damage(cluster):
    assert plan_with_older_journal(cluster).startswith("Damaged: the journal of rank 0 is outdated")


def test_older_copy_of_the_journal_has_work_to_redo(cluster):
    assert "Redo the work" in plan_with_older_journal(cluster), "an outdated journal has no redo list"
    assert "subtree-uncertain" in list_path_findings(cluster, "/")


@pytest.mark.parametrize("is_object_lost", [False, True])
def test_unwritten_file_in_a_rados_namespace_has_the_evidence_of_a_lost_object(cluster, is_object_lost):
    with cluster.mount_client() as client:
        client.make_directories("/data")
        client.setxattr("/data", "ceph.dir.layout.pool_namespace", b"tenant", 0)
        # The client's check of its permissions creates object 0 of the first file.
        client.write_file("/data/first", b"data")
        client.write_file("/data/file", b"data" * is_object_lost)
        client.truncate("/data/file", 20)
        name = format_object_name(client.get_inode("/data/file"))
    cluster.fail_flushed_filesystem()
    if is_object_lost:
        cluster.open_pool(cluster.data_pool, "tenant").remove_object(name)
    assert name not in cluster.list_objects(cluster.data_pool, "tenant")

    assert get_verdict(cluster) == "data-uncertain"
    assert list_damage_codes(cluster) == {"data-uncertain"}


@pytest.mark.parametrize("is_unlinked", [False, True])
def test_file_of_which_only_a_clone_remains_is_damage_unless_it_was_unlinked(cluster, is_unlinked):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
        client.sync_fs()
        cluster.flush_journals()
        client.mkdir("/.snap/daily", 0o755)
        client.write_file("/file", b"more")
        object_name = format_object_name(client.get_inode("/file"))
    cluster.fail_flushed_filesystem()
    if is_unlinked:
        cluster.replay_journals()
        with cluster.mount_client() as client:
            client.unlink("/file")
        wait_until(
            lambda: not read_object_versions(cluster, cluster.data_pool, [object_name]), "the file is purged"
        )
        cluster.fail_filesystem()
    else:
        damage.delete_objects(cluster, [object_name], cluster.data_pool)

    assert get_verdict(cluster) == ("no-damage" if is_unlinked else "damaged")


def test_lost_snapshot_dentry_is_restored_or_reported(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/data")
        client.write_file("/data/file", b"only copy")
        inode = client.get_inode("/data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/data/.snap/backup", 0o755)
        client.unlink("/data/file")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, format_object_name(inode), "file_2", None)

    assert get_verdict(cluster) != "no-damage", "a lost snapshot dentry has no finding"


def test_directory_that_another_rank_has_purged_is_no_damage(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/work/keep")
        cluster.pin_directory(client, "/work", 1)
        client.make_directories("/work/task/tmp")
        client.write_file("/work/task/tmp/file", b"data")
        cluster.pin_directory(client, "/work", 0)
        client.remove_tree("/work/task")

    def is_purged():
        cluster.flush_journals([0])
        counters = cluster.run_mds_command(0, "perf dump")
        return not counters["mds_cache"]["num_strays"] and not counters["purge_queue"]["pq_executing"]

    wait_until(is_purged, "rank 0 has purged its strays", interval=0.5)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    assert get_verdict(cluster) == "no-damage", cluster.run_nsrebuild("audit", "--format=text").stdout
