"""Snapshots, whose state is in snapshot dentries, snap realms and the snap table."""

from cases import Expectation, create_files, flush_changes, register_case, stop_flushed, stop_unflushed
from harness import damage
from harness.tree import DATA_FIELDS, assert_trees_equal

SNAPSHOT = "/project/data/.snap/first"


def read_snap_id(client, path):
    return client.snap_info(path)["id"]


def build_snapshot(cluster):
    """Changes a directory after its snapshot. Returns the client, and a check that the snapshot is intact."""
    client = cluster.mount_client()
    create_files(client, "/project/data", 4)
    create_files(client, "/project/data/removed", 1)
    flush_changes(cluster, client)
    client.mkdir(SNAPSHOT, 0o755)
    snapshot, snap_id = client.snapshot_tree(SNAPSHOT), read_snap_id(client, SNAPSHOT)
    client.write_file("/project/data/f0", b"overwritten after the snapshot")
    client.unlink("/project/data/f1")
    client.rename("/project/data/f2", "/project/data/renamed")
    client.remove_tree("/project/data/removed")
    client.write_file("/project/data/new", b"new")

    def check_snapshot(reader):
        assert_trees_equal(reader.snapshot_tree(SNAPSHOT), snapshot, DATA_FIELDS)
        # The snapshot must protect its data from later writes too.
        content = reader.read_file("/project/data/f3")
        reader.write_file("/project/data/f3", b"X")
        reader.sync_fs()
        with cluster.mount_client() as other:
            assert_trees_equal(other.snapshot_tree(SNAPSHOT), snapshot, DATA_FIELDS)
        reader.write_file("/project/data/f3", content)
        reader.mkdir("/project/.snap/later", 0o755)
        assert read_snap_id(reader, "/project/.snap/later") > snap_id

    return client, check_snapshot


def stop_purged(cluster, client):
    """The MDS purges the head objects of the deleted files, and keeps the directory as a stray."""
    client.sync_fs()
    client.unmount()
    for _ in range(3):
        cluster.flush_journals()
    return stop_flushed(cluster, cluster.mount_client())


@register_case()
def snap_table_lost(cluster):
    client, check_snapshot = build_snapshot(cluster)
    tree = stop_purged(cluster, client)
    damage.delete_objects(cluster, ["mds_snaptable"])
    return Expectation(tree, {"snap-table"}, lost_found=None, check_further=check_snapshot)


@register_case()
def snapshot_only_in_the_journal(cluster):
    client, check_snapshot = build_snapshot(cluster)
    tree = stop_unflushed(cluster, client)
    return Expectation(tree, {"snapshot-dentry-restored"}, lost_found=None, check_further=check_snapshot)


@register_case()
def snap_realm_lost(cluster):
    client, check_snapshot = build_snapshot(cluster)
    tree = stop_purged(cluster, client)
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    return Expectation(tree, {"snapshot-restored"}, ("/project/data",), None, check_snapshot)


@register_case()
def snapshot_directory_lost(cluster):
    client = cluster.mount_client()
    client.make_directories("/parent/empty")
    client.mkdir("/parent/empty/.snap/only", 0o755)
    snap_id = read_snap_id(client, "/parent/empty/.snap/only")
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/parent"].inode, tree.pop("/parent/empty").inode)

    def check_new_id(reader):
        reader.mkdir("/parent/.snap/later", 0o755)
        assert read_snap_id(reader, "/parent/.snap/later") > snap_id

    return Expectation(tree, {"snapshot-lost"}, check_further=check_new_id)
