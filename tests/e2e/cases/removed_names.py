"""Names that a rename or an unlink removed, although the newest version of their inode still has them."""

from cases import Expectation, create_files, flush_changes, register_case, stop_flushed, stop_unflushed
from harness import damage, objects
from harness.process import wait_until


def queue_deleted_tree(cluster):
    """Stops the filesystem with a file and a directory in the purge queue. Returns the tree and the files."""
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        create_files(client, "/home", 2)
        create_files(client, "/home/removed", 1)
        flush_changes(cluster, client)
        before = client.snapshot_tree()
        client.unlink("/home/f0")
        client.remove_tree("/home/removed")
    # A flush before that would write backtraces that name the stray directories.
    wait_until(
        lambda: cluster.run_mds_command(0, "perf dump")["mds_cache"]["num_strays"] == 0,
        "the strays are in the purge queue",
    )
    tree = stop_flushed(cluster, cluster.mount_client())
    return tree, {path: before[path] for path in ("/home/f0", "/home/removed/f0")}


@register_case()
def lost_purge_queue(cluster):
    tree, deleted = queue_deleted_tree(cluster)
    damage.delete_objects(cluster, objects.list_inode_objects(cluster, cluster.metadata_pool, 0x500))
    return Expectation(tree, {"leaked"}, lost_found=deleted)


@register_case()
def objects_leaked_by_an_earlier_purge_queue_reset(cluster):
    _, deleted = queue_deleted_tree(cluster)
    cluster.reset_journal(journal="purge_queue")
    cluster.replay_journals()
    client = cluster.mount_client()
    client.write_file("/home/later", b"later")
    return Expectation(stop_flushed(cluster, client), {"leaked"}, lost_found=deleted)


@register_case()
def lost_purge_queue_and_journal(cluster):
    """The lost journal may have renamed the file instead."""
    tree, deleted = queue_deleted_tree(cluster)
    for pool in (cluster.metadata_pool, cluster.data_pool):
        kept_inodes = {entry.inode for entry in (*tree.values(), deleted["/home/f0"])}
        for inode in objects.list_used_inodes(cluster) - kept_inodes | {0x500}:
            damage.delete_objects(cluster, objects.list_inode_objects(cluster, pool, inode), pool)
    damage.delete_journal(cluster, 0)
    return Expectation({**tree, "/home/f0": deleted["/home/f0"]}, {"possibly-deleted"}, ("/home/f0",))


@register_case()
def stray_whose_last_hard_link_is_lost(cluster):
    with cluster.mount_client() as client:
        create_files(client, "/primary", 1)
        client.make_directories("/lost")
        client.link("/primary/f0", "/lost/link")
        tree = client.snapshot_tree()
    # The MDS reintegrates a stray only if a remote dentry is cached.
    cluster.flush_journals()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.unlink("/primary/f0")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/lost"].inode)
    del tree["/primary/f0"]
    lost = {"/lost/link": tree.pop("/lost/link")}

    def check_reason(client):
        assert client.list_directory("/lost+found") == ["links-lost"]

    return Expectation(tree, {"links-lost"}, lost_found=lost, check_further=check_reason)


@register_case(ranks=2)
def renames_that_only_a_peer_journal_records(cluster):
    client = cluster.mount_client()
    create_files(client, "/parent/project/pinned", 1)
    cluster.pin_directory(client, "/parent/project/pinned", 1)
    # These raise the stored versions above those of rank 1's replicas.
    for path in ("/parent/project", "/parent/project/pinned"):
        client.chmod(path, 0o700)
        client.chown(path, 1000, 1000)
        client.setxattr(path, "user.label", b"private", 0)
        client.setxattr(path, "ceph.quota.max_files", b"5000", 0)
    # Reading the tree after the renames would make rank 1 journal refreshed replicas.
    tree = {
        path.replace("project", "renamed").replace("pinned", "moved"): entry
        for path, entry in client.snapshot_tree().items()
    }
    for path in ("/parent/project", "/parent/project/pinned") * 4:
        client.setxattr(path, "user.label", b"private", 0)
    flush_changes(cluster, client)
    client.rename("/parent/project/pinned", "/parent/project/moved")
    client.rename("/parent/project", "/parent/renamed")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    return Expectation(tree, {"moved"})


@register_case(ranks=2)
def rename_that_only_backtraces_of_a_peer_record(cluster):
    client = cluster.mount_client()
    create_files(client, "/parent/project/pinned", 1)
    flush_changes(cluster, client)
    cluster.pin_directory(client, "/parent/project/pinned", 1)
    client.chdir("/parent/project/pinned")
    tree = {path.replace("project", "renamed"): entry for path, entry in client.snapshot_tree().items()}
    tree["/parent/renamed/pinned/f1"] = tree.pop("/parent/renamed/pinned/f0")
    # These raise the stored version above that of rank 1's replica.
    for _ in range(4):
        client.setxattr("/parent/project", "user.label", b"private", 0)
        client.removexattr("/parent/project", "user.label")
    flush_changes(cluster, client)
    client.rename("/parent/project", "/parent/renamed")
    client.rename("f0", "f1")
    client.sync_fs()
    cluster.flush_journals([1])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for rank in range(2):
        damage.delete_journal(cluster, rank)
    return Expectation(tree, {"moved", "descendant-override"})


def write_flushed_file(cluster, client, path):
    """Stores the file's backtrace and the dirfrag of its parent, and nothing above."""
    client.write_file(path, path.encode())
    client.sync_fs()
    cluster.run_mds_command(0, "flush_path", path=path)


@register_case(ranks=2)
def directory_renamed_and_renamed_back(cluster):
    """A descendant's backtrace has the temporary name, at a version above that of the own backtrace."""
    client = cluster.mount_client()
    create_files(client, "/home/run", 1)
    flush_changes(cluster, client)
    client.rename("/home/run", "/home/run.tmp")
    write_flushed_file(cluster, client, "/home/run.tmp/new")
    client.rename("/home/run.tmp", "/home/run")
    write_flushed_file(cluster, client, "/home/other")
    tree = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)
    return Expectation(tree, {"descendant-override"})
