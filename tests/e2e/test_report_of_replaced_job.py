"""The report must keep the findings of a replaced job whose writes stay."""

import collections

import pytest

from cases import create_files
from cases.snapshots import snap_realm_lost
from harness import damage, objects
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames
from harness.mount import Mount, is_fuse_accessible
from harness.report import list_reported_paths, read_report_rows

requires_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def list_reported_moves(cluster):
    return [[row["previous_path"], row["path"]] for row in read_report_rows(cluster, "moved")]


def read_finding_counts(cluster):
    return collections.Counter(row["code"] for row in read_report_rows(cluster))


@requires_fuse
@pytest.mark.parametrize("renamed_path", ["/project/run", "/project/other"], ids=["ancestor", "control"])
def test_lost_attributes_are_reported_after_a_rename(cluster, renamed_path):
    with cluster.mount_client() as client:
        create_files(client, "/project/run/lost", 2)
        create_files(client, "/project/other", 1)
        inode = client.get_inode("/project/run/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / renamed_path).rename(mount / "/project/renamed")

    cluster.recover_filesystem("--restart")

    assert read_finding_counts(cluster).get("attributes-lost") == 2


@requires_fuse
def test_findings_have_current_paths_and_omit_a_deleted_file(cluster):
    with cluster.mount_client() as client:
        create_files(client, "/project/run/lost", 3)
        inode = client.get_inode("/project/run/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        kept, renamed, deleted = (mount / "/project/run/lost").iterdir()
        renamed.rename(renamed.with_name("new_name"))
        deleted.unlink()
        (mount / "/project/run").rename(mount / "/project/renamed")

    cluster.recover_filesystem("--restart")

    expected_paths = sorted(f"/project/renamed/lost/{name}" for name in (kept.name, "new_name"))
    assert list_reported_paths(cluster, "attributes-lost") == expected_paths
    for path in expected_paths:
        assert "attributes-lost" in cluster.run_nsrebuild("explain", path).stdout


@requires_fuse
@pytest.mark.parametrize("is_published", [True, False], ids=["published", "superseded"])
def test_move_is_reported_only_if_it_stays(cluster, is_published):
    """Only a descendant's backtrace records the move, so --prefer-dentries rejects it."""
    with cluster.mount_client() as client:
        create_files(client, "/first/source/directory", 1)
        create_files(client, "/first/target", 1)
        create_files(client, "/second/lost", 1)
        source, target, directory, lost = (
            client.get_inode(path)
            for path in ("/first/source", "/first/target", "/first/source/directory", "/second/lost")
        )
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    source_object, target_object, directory_object = map(
        objects.format_object_name, (source, target, directory)
    )
    stale_dentry = objects.read_omap(pool, source_object)["directory_head"]
    stale_backtrace = pool.get_xattr(directory_object, "parent")
    with cluster.mount_client() as client:
        client.rename("/first/source/directory", "/first/target/directory")
        create_files(client, "/first/target/directory/child", 1)
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, source_object, "directory_head", stale_dentry)
    damage.set_omap_value(cluster, target_object, "directory_head", None)
    pool.set_xattr(directory_object, "parent", stale_backtrace)
    damage.delete_dirfrags(cluster, lost)
    cluster.run_nsrebuild("plan")
    expected_move = ["/first/source/directory", "/first/target/directory"]
    assert list_reported_moves(cluster) == [expected_move]
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/second")
    if is_published:
        cluster.run_nsrebuild("publish", "--yes", "--subtree", "/first")
    with Mount(cluster, "--read-write") as mount:
        (mount / "/second/new_file").touch()

    cluster.recover_filesystem("--restart", "--prefer-dentries")

    assert expected_move[is_published] in cluster.snapshot_tree()
    assert list_reported_moves(cluster) == [expected_move] * is_published


@pytest.mark.parametrize("is_stale", [True, False], ids=["stale", "control"])
def test_incomplete_snapshot_is_reported(cluster, is_stale):
    snap_realm_lost(cluster)
    cluster.recover_filesystem("--keep-offline")
    if is_stale:
        cluster.open_pool(cluster.metadata_pool).set_xattr("1.00000000", "outside", b"write")

    cluster.recover_filesystem()

    assert "snapshot-incomplete" in read_finding_counts(cluster)


def test_project_rows_equal_those_of_a_kept_repair(cluster):
    with cluster.mount_client() as client:
        create_files(client, "/first/lost", 1)
        create_files(client, "/second", 1)
        client.write_file("/first/lost/empty", b"")
        client.link("/second/f0", "/first/lost/missing_link")
        client.link("/first/lost/f0", "/second/dangling_link")
    tree = create_lost_renames(cluster, Cluster.fail_flushed_filesystem)
    damage.delete_dirfrags(cluster, tree["/first/lost"].inode)
    object_name = objects.format_object_name(tree["/first/lost/f0"].inode)
    damage.delete_objects(cluster, [object_name], cluster.data_pool)
    cluster.recover_filesystem("--keep-offline")

    def read_rows():
        return sorted(
            tuple(row.values()) for row in read_report_rows(cluster) if row["path"] or row["previous_path"]
        )

    projects = {project["name"]: project for project in cluster.query_nsrebuild("status")["plan"]["projects"]}
    assert (projects["first"]["missing_entry_count"], projects["first"]["possible_symlink_count"]) == (2, 1)
    assert projects["second"]["findings"]["link-removed"] == 1
    expected_rows = read_rows()
    details = {(path, code): detail for path, _, code, *_, detail, _ in expected_rows}
    assert details["/first/lost", "entries-missing"].startswith("2 entries")
    assert {
        ("/first/lost/empty", "attributes-lost"),
        ("/second/dangling_link", "link-removed"),
    } <= details.keys()
    cluster.open_pool(cluster.metadata_pool).set_xattr("1.00000000", "outside", b"write")

    cluster.recover_filesystem()

    assert cluster.query_nsrebuild("status")["job"] == 2
    assert read_rows() == expected_rows


@requires_fuse
def test_renamed_inodes_without_backtraces_are_reported(cluster):
    with cluster.mount_client() as client:
        create_files(client, "/project/run/lost", 1)
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/project/run/lost"].inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "/project/run/lost/f0").rename(mount / "/project/run/lost/new_name")
        (mount / "/project/run").rename(mount / "/project/renamed")
    damage.delete_backtrace(cluster, tree["/project/run/lost/f0"].inode)
    damage.delete_backtrace(cluster, tree["/project/run"].inode, cluster.metadata_pool)

    for command in (("plan", "--restart"), ("publish", "--yes")):
        cluster.run_nsrebuild(*command)
        assert list_reported_paths(cluster, "attributes-lost") == ["/project/renamed/lost/new_name"]
