"""A purged directory has no dirfrag, as a damaged one, and its dentry can still be stored."""

from cases import flush_changes
from harness import damage, objects
from harness.checks import assert_usable
from harness.process import wait_until
from harness.scenario import SHORT_INTERVAL_CONF
from harness.tree import exclude_subtree
from test_replay_equivalence import export_after_purge

PURGE_QUEUE_INODE = 0x500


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
