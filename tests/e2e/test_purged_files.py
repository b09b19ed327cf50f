"""A file that was deleted in a lost journal does not return to its path as zeros."""

import pytest

from harness import damage, decoding, objects
from harness.checks import assert_usable
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, exclude_subtree

OBJECT_SIZE = 1 << 17
CONTENT = b"x" * 3 * OBJECT_SIZE
OWNER = (1001, 2001)
SPLIT_SIZE = 20
LAYOUTS = {
    "plain": None,
    "namespace": "pool_namespace=tenant",
    "striped": f"stripe_unit={OBJECT_SIZE // 2} stripe_count=2 object_size={OBJECT_SIZE}",
}


def wait_until_purge_is_forgotten(cluster, rank=0):
    """Waits until the purge queue has no item, so that only the objects show the deletions."""
    wait_until(lambda: not list(decoding.read_queued_inodes(cluster, rank)), "the purge queue is trimmed")


def lose_journal_and_recover(cluster, rank=0):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, rank)
    cluster.recover_filesystem()


def read_findings(cluster, code, key):
    return {record[key]: record for record in cluster.read_audit_log() if record["code"] == code}


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["snapshot", "no-snapshot"])
def test_deleted_files_go_to_lost_found(cluster, has_snapshot):
    """With a snapshot, the MDS leaves whiteouts of `single`, and empties `linked`."""
    with cluster.mount_client() as client:
        for directory, layout in LAYOUTS.items():
            client.make_directories(f"/work/{directory}")
            if layout:
                client.setxattr(f"/work/{directory}", "ceph.dir.layout", layout.encode(), 0)
            for name in ("single", "linked"):
                client.write_file(f"/work/{directory}/{name}", CONTENT, mode=0o640)
                client.chown(f"/work/{directory}/{name}", *OWNER)
            client.link(f"/work/{directory}/linked", f"/work/{directory}/link")
        # These keep every PG nonempty.
        for index in range(100):
            client.write_file(f"/work/kept{index}", b"kept")
        client.write_file("/work/unwritten")
        client.truncate("/work/unwritten", 100)
        client.write_file("/work/sparse", b"tail", 5 << 20)
        client.write_file("/work/extended", b"discarded")
        client.sync_fs()
        if has_snapshot:
            client.mkdir("/work/.snap/daily", 0o755)
            snapshot = client.snapshot_tree("/work/.snap/daily")
        client.truncate("/work/extended", 0)
        client.truncate("/work/extended", 100)
    cluster.flush_journals()
    paths = [f"/work/{directory}/{name}" for directory in LAYOUTS for name in ("single", "linked")]
    links = [f"/work/{directory}/link" for directory in LAYOUTS]
    before = cluster.snapshot_tree()
    with cluster.mount_client() as client:
        for path in links + paths:
            client.unlink(path)
    expected = cluster.snapshot_tree()
    wait_until(
        lambda: cluster.run_mds_command(0, "perf dump")["purge_queue"]["pq_executed"] == len(paths),
        "the MDS has removed the data of each file",
    )
    wait_until_purge_is_forgotten(cluster)

    lose_journal_and_recover(cluster)

    tree = cluster.snapshot_tree()
    assert_trees_equal(exclude_subtree(tree), expected, DATA_FIELDS)
    findings = read_findings(cluster, "deleted", "previous_path")
    assert findings.keys() == set(paths)
    for path, record in findings.items():
        assert record["path"].startswith("/lost+found/deleted/")
        entry = tree[record["path"]]
        assert (entry.inode, entry.mode, entry.size) == (before[path].inode, before[path].mode, len(CONTENT))
        assert (entry.uid, entry.gid) == OWNER
    assert read_findings(cluster, "link-removed", "path").keys() == set(links)
    if has_snapshot:
        assert_trees_equal(cluster.snapshot_tree("/work/.snap/daily"), snapshot, DATA_FIELDS)
    assert_usable(cluster)


def test_file_of_a_surviving_journal_part_does_not_return_as_zeros(cluster):
    """The journal has the creation. Only an expired purge queue item shows the unlink in its lost tail."""
    cluster.flush_journals()
    with cluster.mount_client() as client:
        # These keep every PG nonempty.
        for index in range(60):
            client.write_file(f"/kept{index}", b"kept")
        client.write_file("/output", b"result")
        client.write_file("/unwritten")
        client.truncate("/unwritten", 100)
    pool = cluster.open_pool(cluster.metadata_pool)
    name = damage.list_journal_objects(cluster, 0)[-1]
    surviving_size = pool.stat(name)[0]
    with cluster.mount_client() as client:
        client.unlink("/output")
    wait_until(
        lambda: cluster.run_mds_command(0, "perf dump")["purge_queue"]["pq_executed"] == 1,
        "the file is purged",
    )
    wait_until_purge_is_forgotten(cluster)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_object(cluster, name, surviving_size, pool.stat(name)[0] - surviving_size)

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert "/output" not in tree
    assert tree["/unwritten"].content == bytes(100)
    ((path, record),) = read_findings(cluster, "deleted", "previous_path").items()
    assert (path, tree[record["path"]].size) == ("/output", len(b"result"))
    assert "purge queue" in record["detail"]


def test_purged_file_does_not_take_the_name_of_its_successor(start_cluster):
    """Only a peer's journal has the rename of the purged file, and a split has reset the dirfrag's mtime."""
    conf = {"mds_bal_split_size": SPLIT_SIZE, "mds_bal_merge_size": 0, "mds_bal_fragment_interval": 1}
    cluster = start_cluster(ranks=2, conf=conf)
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.make_directories("/project/results")
        cluster.pin_directory(client, "/project", 1)
        directory = client.get_inode("/project/results")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/scratch/table", b"first version")
        replaced_inode = client.get_inode("/scratch/table")
        client.sync_fs()
        client.rename("/scratch/table", "/project/results/table")
        client.write_file("/project/results/table.tmp", b"second version")
        client.rename("/project/results/table.tmp", "/project/results/table")
        for index in range(SPLIT_SIZE):
            client.write_file(f"/project/results/{index}", b"x")
        client.sync_fs()
        wait_until(
            lambda: len(objects.list_inode_objects(cluster, cluster.metadata_pool, directory)) >= 8,
            "the directory is split",
        )
        expected_inode = client.get_inode("/project/results/table")

    def flush_and_check_purge():
        cluster.flush_journals(ranks=[1])
        return not objects.list_inode_objects(cluster, cluster.data_pool, replaced_inode)

    wait_until(flush_and_check_purge, "rank 1 has purged the replaced file")
    wait_until_purge_is_forgotten(cluster, 1)

    lose_journal_and_recover(cluster, 1)

    entry = cluster.snapshot_tree()["/project/results/table"]
    assert (entry.inode, entry.content) == (expected_inode, b"second version")
