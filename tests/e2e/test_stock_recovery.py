"""`recover` after each step of Ceph's own disaster recovery procedure."""

import functools
import os

import pytest

from cases import flush_changes, stop_unflushed
from harness import damage
from harness.checks import assert_usable
from harness.tree import DATA_FIELDS, assert_trees_equal, select_subtree
from test_cases import split_lost_and_found

MEBIBYTE = 1 << 20


def recover_dentries(cluster):
    for rank in range(cluster.rank_count):
        role = f"--rank={cluster.filesystem_name}:{rank}"
        cluster.run_tool("cephfs-journal-tool", role, "event", "recover_dentries", "summary")


def reset_journals(cluster):
    for rank in range(cluster.rank_count):
        cluster.reset_journal(rank=rank)


def reset_tables(cluster):
    for table in ("session", "snap", "inode"):
        cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:all", "reset", table)


def reset_filesystem(cluster):
    """`fs reset` makes the filesystem joinable, so no MDS may run."""
    cluster.stop_daemons("mds")
    cluster.run_monitor_command("fs reset", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    cluster.fail_filesystem()
    cluster.rank_count = 1


def run_data_scan(command, cluster, **options):
    cluster.run_tool("cephfs-data-scan", command, "--filesystem", cluster.filesystem_name, **options)


STEPS = {
    "recover_dentries": recover_dentries,
    "journal_reset": reset_journals,
    "table_reset": reset_tables,
    "fs_reset": reset_filesystem,
    "init": functools.partial(run_data_scan, "init"),
    "scan_extents": functools.partial(run_data_scan, "scan_extents"),
    "scan_inodes": functools.partial(run_data_scan, "scan_inodes"),
    # It can fail with ENOENT after it has removed an injected duplicate.
    "scan_links": functools.partial(run_data_scan, "scan_links", expected_code=None),
    "repeated_scan_links": functools.partial(run_data_scan, "scan_links"),
    "cleanup": functools.partial(run_data_scan, "cleanup"),
}


def crash_with_changes(cluster):
    """Returns the tree. The journals have renames, hard links and unlinks that no backtrace has."""
    client = cluster.mount_client()
    for path in ("/home/incoming", "/home/results", "/home/old_name", "/pinned", "/damaged/nested"):
        client.make_directories(path)
    for path in ("/pinned/file", "/damaged/file", "/damaged/nested/file", "/home/old_name/data"):
        client.write_file(path, path.encode())
    cluster.pin_directory(client, "/pinned", 1)
    for name in ("renamed", "open", "linked", "unlinked", "replaced", "replacement"):
        client.write_file(f"/home/incoming/{name}", name.encode(), mode=0o640)
        client.chown(f"/home/incoming/{name}", 1000, 1000)
    client.symlink("target", "/home/incoming/symlink")
    for name in ("linked", "unlinked"):
        client.link(f"/home/incoming/{name}", f"/pinned/{name}")
    flush_changes(cluster, client)

    client.rename("/home/old_name", "/home/project")
    for name in ("renamed", "open", "linked", "symlink"):
        client.rename(f"/home/incoming/{name}", f"/home/results/{name}")
    client.rename("/home/incoming/replacement", "/home/incoming/replaced")
    client.rename("/pinned/file", "/pinned/renamed")
    client.unlink("/home/incoming/unlinked")
    client.link("/home/results/renamed", "/home/project/link")
    client.write_file("/home/results/new", b"new")
    client.sync_fs()
    descriptor = client.open("/home/results/open", os.O_WRONLY, 0)
    client.write(descriptor, b"appended", 5 * MEBIBYTE)
    client.fsync(descriptor, True)
    tree = stop_unflushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/damaged"].inode)
    return tree


@pytest.mark.parametrize("last_step", STEPS)
def test_unfinished_stock_recovery_is_completed(start_cluster, last_step):
    cluster = start_cluster(ranks=2)
    expected = crash_with_changes(cluster)
    for name, run_step in STEPS.items():
        run_step(cluster)
        if name == last_step:
            break

    cluster.recover_filesystem("--prefer-dentries")

    assert "inode-reused" not in {record["code"] for record in cluster.read_audit_log()}
    tree, _ = split_lost_and_found(assert_usable(cluster))
    assert_trees_equal(tree, expected, DATA_FIELDS)
    for directory in ("/home", "/pinned"):
        assert_trees_equal(select_subtree(tree, directory), select_subtree(expected, directory))


@pytest.mark.parametrize("options", [(), ("--prefer-dentries",)])
def test_injected_dentry_does_not_take_the_data_of_a_renamed_file(cluster, options):
    """The journal is lost, and only the dirfrags have the rename. The file has grown since."""
    client = cluster.mount_client()
    for directory in ("/incoming", "/results"):
        client.make_directories(directory)
    client.write_file("/incoming/report", b"first part.")
    client.chown("/incoming/report", 1000, 1000)
    flush_changes(cluster, client)
    client.rename("/incoming/report", "/results/report")
    for path in ("/incoming/new", "/results/new"):
        client.mkdir(path, 0o755)
        client.sync_fs()
        cluster.run_mds_command(0, "flush_path", path=path)
    client.write_file("/results/report", b" second part.", 11)
    expected = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)
    for name in ("init", "scan_extents", "scan_inodes"):
        STEPS[name](cluster)

    cluster.recover_filesystem(*options)

    assert_trees_equal(assert_usable(cluster), expected)


def test_injected_attributes_are_reported_as_lost(cluster):
    client = cluster.mount_client()
    for directory in ("/damaged/nested", "/intact"):
        client.make_directories(directory)
        client.write_file(f"{directory}/file", b"content", mode=0o500)
    client.write_file("/damaged/file", b"content")
    flush_changes(cluster, client)
    expected = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)
    for directory in ("/damaged", "/damaged/nested"):
        damage.delete_dirfrags(cluster, expected[directory].inode)
    for name in ("init", "scan_extents", "scan_inodes"):
        STEPS[name](cluster)

    cluster.recover_filesystem()

    records = cluster.read_audit_log()
    lost_paths = {record["path"] for record in records if record["code"] == "attributes-lost"}
    assert lost_paths == {"/damaged/file", "/damaged/nested", "/damaged/nested/file"}
    tree, _ = split_lost_and_found(assert_usable(cluster))
    assert_trees_equal(tree, expected, DATA_FIELDS)
