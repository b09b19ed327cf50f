"""Removed names must stay removed, although a stored dirfrag or a former rank's journal still has them."""

from cases import flush_changes
from harness import damage, objects
from harness.checks import assert_usable
from harness.process import wait_until
from harness.scenario import SHORT_INTERVAL_CONF, replay_journals
from harness.tree import exclude_subtree

PURGE_QUEUE_INODE = 0x500


def crash_and_recover(cluster):
    """Returns the tree outside lost+found."""
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    return exclude_subtree(cluster.snapshot_tree())


def export_after_purge(cluster, pool_name, inode):
    """Waits until rank 1 has purged `inode`, exports /parent to rank 0, and flushes only rank 1.

    The export passes the dirty null dentry on, so rank 1 trims the unlink without storing the dirfrag.
    """

    def is_purged():
        stray_count = cluster.run_mds_command(1, "perf dump")["mds_cache"]["num_strays"]
        names = [objects.format_object_name(inode)]
        return stray_count == 0 and not objects.read_object_versions(cluster, pool_name, names)

    wait_until(is_purged, f"inode {inode:x} is purged")
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/parent", 0)
    cluster.flush_journals([1])


def test_purged_directory_does_not_bring_back_a_deleted_file(start_cluster):
    cluster = start_cluster(ranks=2, conf=SHORT_INTERVAL_CONF)
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        client.make_directories("/parent/other")
        cluster.pin_directory(client, "/parent", 1)
        client.make_directories("/parent/removed/child")
        directory_inode = client.get_inode("/parent/removed")
        client.write_file("/deleted", b"contents")
        flush_changes(cluster, client)
        client.unlink("/deleted")
    wait_until(
        lambda: cluster.run_mds_command(0, "perf dump")["mds_cache"]["num_strays"] == 0,
        "the file is in the purge queue",
    )
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.remove_tree("/parent/removed")
    export_after_purge(cluster, cluster.metadata_pool, directory_inode)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(
        cluster, objects.list_inode_objects(cluster, cluster.metadata_pool, PURGE_QUEUE_INODE)
    )

    cluster.recover_filesystem()

    leaked = [record["previous_path"] for record in cluster.read_audit_log() if record["code"] == "leaked"]
    assert leaked == ["/deleted"]
    assert sorted(exclude_subtree(assert_usable(cluster))) == ["/", "/parent", "/parent/other"]


def test_unlinked_hard_link_stays_unlinked_after_an_interrupted_split(cluster):
    """Before it splits a replayed dirfrag, the MDS stores the new fnode and keeps the unlinked keys."""
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/target", b"contents")
        client.link("/target", "/directory/link")
        client.sync_fs()
        cluster.flush_journals()
        client.unlink("/directory/link")
        client.write_file("/directory/later")
        dirfrag_name = objects.format_object_name(client.get_inode("/directory"))
    cluster.crash_mds_daemons()
    replay_journals(cluster)
    cluster.snapshot_tree()
    cluster.run_mds_command(0, "config set", var="mds_log_pause", val=["true"])
    cluster.run_mds_command(0, "dirfrag split", path="/directory", frag="0/0", bits=1)
    pool = cluster.open_pool(cluster.metadata_pool)
    wait_until(lambda: "later_head" in objects.read_omap(pool, dirfrag_name), "the dirfrag is stored")
    assert sorted(crash_and_recover(cluster)) == ["/", "/directory", "/directory/later", "/target"]


def test_hard_link_in_a_purged_directory_does_not_return(start_cluster):
    """Rank 1's journal keeps the creation of both. Rank 0 removes them, and trims its journal."""
    cluster = start_cluster(ranks=2, conf=SHORT_INTERVAL_CONF)
    with cluster.mount_client() as client:
        client.make_directories("/parent/other")
        client.write_file("/target", b"contents")
        cluster.pin_directory(client, "/parent", 1)
        client.make_directories("/parent/removed")
        client.link("/target", "/parent/removed/link")
        cluster.pin_directory(client, "/parent", 0)
        client.remove_tree("/parent/removed")

    def is_purged():
        cluster.flush_journals([0])
        counters = cluster.run_mds_command(0, "perf dump")
        return counters["mds_cache"]["num_strays"] + counters["purge_queue"]["pq_executing"] == 0

    wait_until(is_purged, "rank 0 has purged its strays", interval=0.3)
    cluster.flush_journals([0])
    tree = crash_and_recover(cluster)
    assert sorted(tree) == ["/", "/parent", "/parent/other", "/target"]
    assert tree["/target"].nlink == 1
