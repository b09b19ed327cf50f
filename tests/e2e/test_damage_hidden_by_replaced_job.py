"""The writes of a replaced job remove the traces of the damage by which it has decided other inodes."""

import os

import rados

from harness import damage
from harness.findings import list_path_findings
from harness.interrupted_jobs import STATE_POOL
from harness.objects import format_object_name, read_fnode_version, read_omap
from harness.process import wait_until
from harness.replacement import resumed_and_replaced, write_through_mount
from harness.restore import restore_attributes, write_listing
from test_forged_backtraces import ROOT_INODE, encode_backtrace
from test_snapshot_access import OWNER_UID, read_as_other_user

OBJECT_SIZE = 4 << 20
PUBLIC_PATH = "/shared/staging/file"


def move_file_to_private_directory(cluster):
    """The history of test_backtrace_of_removed_snapshot.py. Returns the tree."""
    with cluster.mount_client() as client:
        for directory in ("/shared/staging", "/shared/urgent", "/private"):
            client.make_directories(directory)
        client.write_file("/shared/urgent/notes", b"notes")
        client.chown("/private", OWNER_UID, OWNER_UID)
        client.chmod("/private", 0o700)
        descriptor = client.open("/shared/staging/partial", os.O_CREAT | os.O_WRONLY, 0o644)
        client.write(descriptor, b"data", 0)
        client.sync_fs()
        cluster.flush_journals()
        client.rename("/shared/staging/partial", PUBLIC_PATH)
        for index in range(10):
            client.symlink("file", f"/shared/staging/link{index}")
        client.mkdir("/shared/staging/.snap/daily", 0o755)
        client.rename(PUBLIC_PATH, "/private/file")
        client.close(descriptor)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/private/file", b"secret")
        return client.snapshot_tree()


def plan_ambiguous_move(start_cluster, loses_ancestor):
    """The dirfrag of /shared/staging and the journal are lost. /shared loses its dentry, or has mode 0700."""
    cluster = start_cluster(device_access=True)
    tree = move_file_to_private_directory(cluster)
    if not loses_ancestor:
        with cluster.mount_client() as client:
            client.chmod("/shared", 0o700)
    cluster.fail_flushed_filesystem()
    inode, staging, shared = (tree[path].inode for path in ("/private/file", "/shared/staging", "/shared"))
    # After a failover, the MDS writes the backtraces of the head and of the snapshot in either order.
    version = read_fnode_version(cluster, format_object_name(staging))
    ancestors = [(staging, b"file", version), (shared, b"staging", 1), (ROOT_INODE, b"shared", 1)]
    backtrace = encode_backtrace(inode, ancestors, cluster.connect_rados().pool_lookup(cluster.data_pool))
    cluster.open_pool(cluster.data_pool).set_xattr(format_object_name(inode), "parent", backtrace)
    damage.delete_dirfrags(cluster, staging)
    if loses_ancestor:
        damage.delete_dentry(cluster, ROOT_INODE, "shared")
    damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    detail = list_path_findings(cluster, PUBLIC_PATH)["location-uncertain"]["detail"]
    assert detail.endswith("becomes 0600") == loses_ancestor
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/shared/urgent")
    write_through_mount(cluster, "/shared/urgent/new")
    return cluster, tree


@resumed_and_replaced
def test_private_file_stays_closed_below_a_rebuilt_directory(start_cluster, options):
    cluster, tree = plan_ambiguous_move(start_cluster, loses_ancestor=True)

    cluster.recover_filesystem(*options)

    listing_path = write_listing(cluster.directory / "listing.csv", tree)
    restored_paths, _ = restore_attributes(cluster, "--listing", listing_path)
    assert "/shared" in restored_paths
    assert read_as_other_user(cluster, PUBLIC_PATH) is None


def test_file_keeps_its_mode_below_a_directory_that_was_always_root_only(start_cluster):
    cluster, _ = plan_ambiguous_move(start_cluster, loses_ancestor=False)

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree()[PUBLIC_PATH].mode == 0o644


def lose_objects_and_publish(start_cluster, file_size, lost_index, loses_journal=False):
    """The only PG loses the object of /urgent/small, and one of /project/table. /urgent is published."""
    cluster = start_cluster(pgs=1, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/urgent", "/project"):
            client.make_directories(directory)
        client.write_file("/urgent/small", b"data")
        client.write_file("/project/table", b"x" * file_size)
        small_inode, table_inode = map(client.get_inode, ("/urgent/small", "/project/table"))
    cluster.fail_flushed_filesystem()
    names = [format_object_name(small_inode), format_object_name(table_inode, lost_index)]
    damage.delete_objects(cluster, names, cluster.data_pool)
    if loses_journal:
        damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/urgent")
    write_through_mount(cluster, "/urgent/new")
    return cluster


@resumed_and_replaced
def test_absent_object_of_a_damaged_pg_is_reported(start_cluster, options):
    cluster = lose_objects_and_publish(start_cluster, file_size=3 * OBJECT_SIZE, lost_index=1)

    cluster.recover_filesystem(*options)

    assert "data-uncertain" in cluster.run_nsrebuild("explain", "/project/table").stdout


def test_damaged_pg_of_a_job_without_stored_ranges_is_inherited(start_cluster):
    """Release 0.4.0 did not store the value."""
    cluster = lose_objects_and_publish(start_cluster, file_size=3 * OBJECT_SIZE, lost_index=1)
    pool = cluster.open_pool(STATE_POOL, cluster.query_nsrebuild("status")["rados_namespace"])
    assert "value.damaged_ranges" in read_omap(pool, "job")
    with rados.WriteOpCtx() as operation:
        pool.remove_omap_keys(operation, ("value.damaged_ranges",))
        pool.operate_write_op(operation, "job")

    cluster.recover_filesystem("--restart")

    assert "data-uncertain" in cluster.run_nsrebuild("explain", "/project/table").stdout


@resumed_and_replaced
def test_doubt_about_one_file_does_not_mark_its_pg_as_damaged(start_cluster, options):
    """After a journal loss, an absent object 0 may be unwritten, so it proves no damage to its PG."""
    cluster = start_cluster(pgs=1, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project"):
            client.make_directories(directory)
        client.write_file("/project/sparse", b"first")
        client.write_file("/project/sparse", b"last", 2 * OBJECT_SIZE)
        client.write_file("/project/other", b"last", OBJECT_SIZE)
        name = format_object_name(client.get_inode("/project/other"))
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, [name], cluster.data_pool)
    damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    assert "data-uncertain" in list_path_findings(cluster, "/project/other")
    write_through_mount(cluster, "/scratch/new")

    cluster.recover_filesystem(*options)

    assert "data-uncertain" not in list_path_findings(cluster, "/project/sparse")


@resumed_and_replaced
def test_file_without_objects_in_a_damaged_pg_keeps_its_name(start_cluster, options):
    cluster = lose_objects_and_publish(start_cluster, file_size=4, lost_index=0, loses_journal=True)

    cluster.recover_filesystem(*options)

    assert sorted(cluster.snapshot_tree("/project")) == ["/project", "/project/table"]


@resumed_and_replaced
def test_live_file_does_not_stay_in_a_deleted_directory(cluster, options):
    """The lost journal had `mv job/result /results; rmdir job`, and the purge of `job` is still queued."""
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        for directory in ("/scratch/job", "/results"):
            client.make_directories(directory)
        client.write_file("/scratch/job/result", b"result")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/scratch/job/result", "/results/result")
        client.rmdir("/scratch/job")

    def is_purge_queued():
        counters = cluster.run_mds_command(0, "perf dump")["mds_cache"]
        return counters["strays_enqueued"] == 1 and not counters["num_strays"]

    wait_until(is_purge_queued, "the purge of the directory is queued", timeout=60, interval=0.5)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/scratch")
    write_through_mount(cluster, "/scratch/new")

    cluster.recover_filesystem(*options)

    (path,) = [path for path, entry in cluster.snapshot_tree().items() if entry.content == b"result"]
    assert path.startswith("/lost+found/unlinked/"), path
