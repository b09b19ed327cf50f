"""A publication ends before its view switch, and a write of the mount prevents a complete rollback."""

import os

from harness import damage, faults
from harness.checks import assert_usable
from harness.mount import Mount
from harness.objects import format_object_name, read_omap
from harness.replacement import kill_publisher_after_first_pass, resumed_and_replaced, write_through_mount
from test_mount_damaged_replaced_plan import delete_runs


def interrupt_exchange_of_files(start_cluster):
    """After the snapshot, one file leaves /project and another enters it. Rank 1 then loses its journal."""
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/project", "/archive", "/scratch"):
            client.make_directories(directory)
        client.write_file("/project/table", b"data")
        client.write_file("/archive/input", b"input")
        cluster.pin_directory(client, "/project", 1)
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/nightly", 0o755)
        project_object = format_object_name(client.get_inode("/project"))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/project/table", "/archive/table")
        client.rename("/archive/input", "/project/input")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, "/scratch/new")
    pool = cluster.open_pool(cluster.metadata_pool)
    assert list(read_omap(pool, project_object)) == ["table_head"]
    kill_publisher_after_first_pass(cluster)
    assert not read_omap(pool, project_object), "the publisher has already begun its second pass"
    return cluster


def assert_snapshot_has_table(cluster):
    tree = cluster.snapshot_tree("/project/.snap/nightly")
    files = {path: entry.content for path, entry in tree.items() if not entry.is_directory}
    assert files == {"/project/.snap/nightly/table": b"data"}, f"the snapshot has {files}"


@resumed_and_replaced
def test_snapshot_keeps_a_file_whose_head_dentry_is_removed(start_cluster, options):
    cluster = interrupt_exchange_of_files(start_cluster)

    cluster.recover_filesystem(*options)

    assert_snapshot_has_table(cluster)


def test_snapshot_keeps_that_file_without_the_replaced_plan(start_cluster):
    cluster = interrupt_exchange_of_files(start_cluster)
    delete_runs(cluster, cluster.query_nsrebuild("status")["rados_namespace"])

    cluster.recover_filesystem("--restart")

    assert_snapshot_has_table(cluster)


def interrupt_move_to_private_directory(start_cluster):
    """The file has moved to a private directory, and the source's rank has lost its journal."""
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/project", "/scratch"):
            client.make_directories(directory)
        client.mkdir("/private", 0o700)
        client.write_file("/project/table", b"data")
        client.write_file("/project/keep")  # Rank 1 would export an empty /project to rank 0 within a second.
        cluster.pin_directory(client, "/project", 1)
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/nightly", 0o755)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/project/table", "/private/table")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, "/scratch/new")
    kill_publisher_after_first_pass(cluster)
    return cluster


@resumed_and_replaced
def test_snapshot_entry_of_a_private_file_is_restricted(start_cluster, options):
    cluster = interrupt_move_to_private_directory(start_cluster)

    cluster.recover_filesystem(*options)

    assert cluster.snapshot_tree("/project/.snap/nightly")["/project/.snap/nightly/table"].mode == 0o600


def test_that_entry_is_restricted_without_the_replaced_plan(start_cluster):
    cluster = interrupt_move_to_private_directory(start_cluster)
    delete_runs(cluster, cluster.query_nsrebuild("status")["rados_namespace"])

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree("/project/.snap/nightly")["/project/.snap/nightly/table"].mode == 0o600


def plan_link_promotion(start_cluster):
    """A snapshot keeps the unlinked primary as a stray. Returns the cluster and the inode of /shared."""
    cluster = start_cluster(device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/project", "/shared", "/scratch"):
            client.make_directories(directory)
        client.write_file("/project/table", b"data")
        client.link("/project/table", "/shared/link")
        client.mkdir("/project/.snap/nightly", 0o755)
        shared_inode = client.get_inode("/shared")
    cluster.flush_journals()
    # With an empty cache, the MDS does not reintegrate the stray.
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.unlink("/project/table")
    cluster.fail_flushed_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, "/scratch/new")
    return cluster, shared_inode


def test_promoted_link_keeps_its_mode_after_its_backtrace_was_written(start_cluster):
    cluster, shared_inode = plan_link_promotion(start_cluster)
    # Another program touches the dirfrag just before the publisher's writes, which makes the job stale.
    process = faults.start_until_logged(cluster, faults.WRITE_LOG_LINE, "publish", "--yes", "--subtree", "/")
    cluster.open_pool(cluster.metadata_pool).set_xattr(format_object_name(shared_inode), "outside", b"write")
    faults.resume_until_exit(process, faults.EXIT_FAILURE)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/shared/link"].mode == 0o644


def count_stray_entries(cluster):
    pool = cluster.open_pool(cluster.metadata_pool)
    return sum(len(read_omap(pool, format_object_name(inode))) for inode in range(0x600, 0x60A))


def test_publication_of_the_root_writes_the_stray_directories(start_cluster):
    cluster, _ = plan_link_promotion(start_cluster)
    assert count_stray_entries(cluster) == 1

    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    assert count_stray_entries(cluster) == 0


def test_moved_directory_has_one_name_after_the_replacement(cluster):
    with cluster.mount_client() as client:
        for directory in ("/source/run", "/target", "/healthy"):
            client.make_directories(directory)
        client.write_file("/source/run/file", b"result")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.rename("/source/run", "/target/run")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, "/healthy/new")
    kill_publisher_after_first_pass(cluster)

    cluster.run_nsrebuild("plan", "--restart", "--yes")

    with Mount(cluster) as mount:
        assert [end for end in ("source", "target") if os.path.exists(mount / end / "run/file")] == ["source"]


def test_only_the_unswitched_move_is_rolled_back(cluster):
    projects = ("published", "interrupted")
    with cluster.mount_client() as client:
        for project in projects:
            client.make_directories(f"/{project}/source/run")
            client.make_directories(f"/{project}/target")
            client.write_file(f"/{project}/source/run/file", b"result")
        source_object = format_object_name(client.get_inode("/interrupted/source"))
    cluster.flush_journals()
    client = cluster.mount_client()
    for project in projects:
        client.rename(f"/{project}/source/run", f"/{project}/target/run")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/published")
    write_through_mount(cluster, "/published/target/run/new")
    publisher = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes")
    publisher.kill()
    publisher.wait()
    pool = cluster.open_pool(cluster.metadata_pool)
    assert not read_omap(pool, source_object)

    cluster.run_nsrebuild("plan", "--restart", "--yes")

    assert list(read_omap(pool, source_object)) == ["run_head"]
    paths = [f"{project}/{end}/run/file" for project in projects for end in ("source", "target")]
    with Mount(cluster) as mount:
        visible_paths = [path for path in paths if os.path.exists(mount / path)]
    assert visible_paths == ["published/target/run/file", "interrupted/source/run/file"]
    cluster.recover_filesystem()
    assert {
        path: entry.content for path, entry in assert_usable(cluster).items() if not entry.is_directory
    } == {
        "/published/target/run/file": b"result",
        "/published/target/run/new": b"new",
        "/interrupted/target/run/file": b"result",
    }
