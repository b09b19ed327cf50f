"""A dirfrag from before a finished split must not hide that a lost leaf had entries of a snapshot."""

import pytest

from harness import damage
from harness.objects import list_inode_objects
from harness.process import wait_until
from test_snapshots import list_finding_paths

ENTRY_COUNT = 40


def list_dirfrag_objects(cluster, inode):
    return set(list_inode_objects(cluster, cluster.metadata_pool, inode))


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_lost_leaf_is_reported_for_its_snapshot(start_cluster, is_restored):
    cluster = start_cluster(conf={"mds_bal_merge_size": 0})
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/original", b"data")
        for index in range(ENTRY_COUNT):
            client.symlink("target", f"/project/old-{index}")
        inode = client.get_inode("/project")
        cluster.run_mds_command(0, "dirfrag split", path="/project", frag="0/0", bits=1)
        wait_until(lambda: len(list_dirfrag_objects(cluster, inode)) == 3, "it is split")
        cluster.flush_journals()
        dump_path = cluster.directory / "pool-dump"
        cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", dump_path)
        cluster.run_mds_command(0, "dirfrag split", path="/project", frag="0/1", bits=1)
        split_object = f"{inode:x}.01000000"
        wait_until(lambda: split_object not in list_dirfrag_objects(cluster, inode), "the split has finished")
        for index in range(ENTRY_COUNT):
            client.link("/original", f"/project/new-{index}")
        client.mkdir("/project/.snap/backup", 0o755)
        cluster.flush_journals()
        for index in range(ENTRY_COUNT):
            client.symlink("target", f"/project/journaled-{index}")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, [f"{inode:x}.02000000"])
    if is_restored:
        cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", "--no-overwrite", dump_path)

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        entry_count = len(client.list_directory("/project/.snap/backup"))
    assert entry_count < 2 * ENTRY_COUNT
    assert list_finding_paths(cluster, "snapshot-entries-lost") == ["/project"]
    assert list_finding_paths(cluster, "snapshot-incomplete") == ["/project/.snap/backup"]


def test_dirfrag_of_an_unfinished_split_replaces_its_absent_leaf(start_cluster):
    """The import gives the state of a crash before the MDS has stored that leaf."""
    cluster = start_cluster(conf={"mds_bal_merge_size": 0})
    dump_path = cluster.directory / "pool-dump"
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for index in range(ENTRY_COUNT):
            client.symlink("target", f"/project/old-{index}")
        client.mkdir("/project/.snap/backup", 0o755)
        expected = client.snapshot_tree("/project/.snap/backup")
        cluster.flush_journals()
        cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", dump_path)
        client.symlink("target", "/project/journaled")
        client.sync_fs()
        inode = client.get_inode("/project")
        cluster.run_mds_command(0, "dirfrag split", path="/project", frag="0/0", bits=1)
        wait_until(lambda: len(list_dirfrag_objects(cluster, inode)) == 3, "it is split")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, [f"{inode:x}.01000000", f"{inode:x}.00000000"])
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", "--no-overwrite", dump_path)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree("/project/.snap/backup") == expected
    assert list_finding_paths(cluster, "snapshot-entries-lost") == []
