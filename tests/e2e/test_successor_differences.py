"""A successor's tree must equal the resumed job's, although `publish --subtree` has changed the evidence."""

import re

from harness import damage
from harness.objects import format_object_name, read_backtrace_bytes, read_omap
from harness.process import wait_until
from harness.replacement import write_through_mount


def list_paths_after_recovery(cluster, subtree, root, *options):
    """Each job names the buckets of lost+found after its own inode numbers."""
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    write_through_mount(cluster, "/scratch/new")
    cluster.recover_filesystem(*options)
    return {re.sub(r"^(/lost\+found/[^/]+)/[0-9a-f]+", r"\1/*", path) for path in cluster.snapshot_tree(root)}


def compare_with_successor(cluster, subtree, root):
    """Asserts that both jobs give the same paths below `root`, and returns them."""
    cluster.save_checkpoint()
    expected_paths = list_paths_after_recovery(cluster, subtree, root)
    paths = list_paths_after_recovery(cluster, subtree, root, "--restart")
    assert paths == expected_paths, f"the trees differ at {sorted(paths ^ expected_paths)}"
    return paths


def lose_moves_of_directory(cluster, second_parent):
    """`run` moves from /project/first to `second_parent`, and then to /project/third.

    Only its outdated dentry in `second_parent` survives. /project gets a snapshot before each move.
    """
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project/first/run", second_parent, "/project/third"):
            client.make_directories(directory)
        client.write_file("/project/first/run/file", b"data")
        lost_inodes = [client.get_inode(path) for path in ("/project/first", "/project/third")]
        name = format_object_name(client.get_inode(second_parent))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/first", 0o755)
        client.rename("/project/first/run", f"{second_parent}/run")
    cluster.flush_journals()
    stale_dentry = read_omap(cluster.open_pool(cluster.metadata_pool), name)["run_head"]
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/second", 0o755)
        client.rename(f"{second_parent}/run", "/project/third/run")
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, name, "run_head", stale_dentry)
    damage.delete_dirfrags(cluster, *lost_inodes)
    damage.delete_journal(cluster, 0)


def test_both_jobs_infer_the_name_of_a_directory_in_an_earlier_snapshot(cluster):
    lose_moves_of_directory(cluster, "/project/second")

    paths = compare_with_successor(cluster, "/project/third", "/project/.snap/first")

    assert "/project/.snap/first/first/run/file" in paths
    assert "/project/.snap/second/first/run" not in cluster.snapshot_tree("/project/.snap/second")


def test_no_job_infers_a_name_that_a_surviving_dentry_has_ended(cluster):
    """The publication removes that dentry, which no snapshot includes."""
    lose_moves_of_directory(cluster, "/other")

    compare_with_successor(cluster, "/project/third", "/project/.snap/second")


def test_snapshot_of_a_directory_below_an_inferred_one(cluster):
    """Both have moved since the snapshot, and both of their snapshot dentries are lost."""
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project/first/outer/inner", "/other"):
            client.make_directories(directory)
        client.write_file("/project/first/outer/inner/file", b"data")
        lost_inodes = [client.get_inode(path) for path in ("/project/first", "/project/first/outer")]
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/nightly", 0o755)
        client.rename("/project/first/outer/inner", "/other/inner")
        client.rename("/project/first/outer", "/other/outer")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *lost_inodes)
    damage.delete_journal(cluster, 0)

    compare_with_successor(cluster, "/project/first", "/project/.snap/nightly")


def test_snapshot_keeps_the_file_of_a_deleted_directory(cluster):
    """The publication links the directory beside /urgent/deleted in lost+found, and does not write it."""
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/urgent", "/project/run"):
            client.make_directories(directory)
        for path in ("/project/run/file", "/urgent/deleted"):
            client.write_file(path, b"data")
        run_inode, file_inode, deleted_inode = map(
            client.get_inode, ("/project/run", "/project/run/file", "/urgent/deleted")
        )
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.data_pool)
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/nightly", 0o755)
        client.sync_fs()
        client.unlink("/project/run/file")

    def is_file_purged():
        return read_backtrace_bytes(pool, format_object_name(file_inode)) is None

    wait_until(is_file_purged, "only a clone has the file", timeout=60, interval=0.2)
    with cluster.mount_client() as client:
        client.rmdir("/project/run")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, run_inode, *range(0x600, 0x60A))
    damage.delete_objects(cluster, [format_object_name(deleted_inode)], cluster.data_pool)
    damage.delete_journal(cluster, 0)

    paths = compare_with_successor(cluster, "/urgent", "/project/.snap/nightly")

    assert "/project/.snap/nightly/run/file" in paths


def test_deleted_directory_that_only_a_backtrace_shows(cluster):
    """The publication moves the directory's file to lost+found, and does not link the directory."""
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project/run", "/results"):
            client.make_directories(directory)
        client.write_file("/project/run/file", b"data")
        lost_inodes = [client.get_inode(path) for path in ("/project/run", "/results")]
        name = format_object_name(client.get_inode("/project/run/file"))
    cluster.flush_journals()
    backtrace = cluster.open_pool(cluster.data_pool).get_xattr(name, "parent")
    with cluster.mount_client() as client:
        client.rename("/project/run/file", "/results/file")
        client.rmdir("/project/run")

    def is_purge_queued():
        cluster.flush_journals()
        return cluster.run_mds_command(0, "perf dump")["mds_cache"]["strays_enqueued"] == 1

    wait_until(is_purge_queued, "the purge of the directory is queued", timeout=60, interval=0.5)
    cluster.fail_flushed_filesystem()
    cluster.open_pool(cluster.data_pool).set_xattr(name, "parent", backtrace)
    damage.delete_dirfrags(cluster, *lost_inodes)
    damage.delete_journal(cluster, 0)

    compare_with_successor(cluster, "/lost+found/unlinked", "/")
