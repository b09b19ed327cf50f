"""`cephfs-journal-tool event recover_dentries` stores the journal's dentries over an unfinished repair."""

import pytest

from cases import stop_unflushed
from harness import damage, objects
from harness.checks import assert_usable
from harness.interlock import wait_until_mds_is_stopped
from harness.mount import Mount
from test_second_primary_of_subtree import (
    assert_removal_of_former_name_keeps_data,
    create_journaled_former_name,
    plan_without_open_file_table,
)
from test_stock_recovery import STEPS, recover_dentries


def count_dentries(cluster, name):
    pool = cluster.open_pool(cluster.metadata_pool)
    dirfrags = objects.list_dirfrags(cluster)
    return sum(f"{name}_head" in objects.read_omap(pool, dirfrag) for dirfrag in dirfrags)


def store_former_name_during_job(cluster):
    create_journaled_former_name(cluster)
    plan_without_open_file_table(cluster)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/target")
    assert count_dentries(cluster, "file") == 1
    recover_dentries(cluster)
    assert count_dentries(cluster, "file") == 2


def reset_journal(cluster):
    cluster.reset_journal("--force")


def reset_sessions(cluster):
    cluster.run_tool("cephfs-table-tool", "all", "reset", "session")


def read_contents(tree):
    return {path: entry.content for path, entry in tree.items() if not entry.is_directory}


@pytest.mark.parametrize("reset", [reset_journal, reset_sessions])
def test_no_mds_starts_after_one_reset_and_recover_removes_the_former_name(cluster, reset):
    store_former_name_during_job(cluster)
    reset(cluster)
    cluster.start_replay()
    wait_until_mds_is_stopped(cluster)
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    assert read_contents(assert_usable(cluster)) == {"/target/file": b"/source/file"}


def test_recover_removes_the_former_name_after_both_resets(cluster):
    store_former_name_during_job(cluster)
    reset_journal(cluster)
    reset_sessions(cluster)

    cluster.recover_filesystem()

    assert read_contents(assert_usable(cluster)) == {"/target/file": b"/source/file"}


def test_scan_links_removes_the_former_name_after_both_resets(cluster):
    store_former_name_during_job(cluster)
    reset_journal(cluster)
    reset_sessions(cluster)

    STEPS["repeated_scan_links"](cluster)

    assert count_dentries(cluster, "file") == 1
    cluster.replay_journals()
    assert_removal_of_former_name_keeps_data(cluster)


def test_removal_of_the_former_name_keeps_the_data_after_both_resets(cluster):
    store_former_name_during_job(cluster)
    reset_journal(cluster)
    reset_sessions(cluster)
    primary_count = count_dentries(cluster, "file")

    cluster.replay_journals()

    assert_removal_of_former_name_keeps_data(cluster)
    assert primary_count == 1, f"the MDS has served {primary_count} primary dentries of the file"


def test_former_name_is_also_stored_without_a_job(cluster):
    """The tool stores each journaled dentry that is absent, whatever has removed it."""
    with cluster.mount_client() as client:
        client.make_directories("/source/remaining")
        client.make_directories("/target/remaining")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.write_file("/source/file", b"data")
    stop_unflushed(cluster, client)
    pool = cluster.open_pool(cluster.metadata_pool)
    journal = {name: objects.read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/file")
    cluster.fail_flushed_filesystem()
    damage.delete_journal(cluster, 0)
    for name, data in journal.items():
        pool.write_full(name, data)
    assert count_dentries(cluster, "file") == 1

    recover_dentries(cluster)

    assert count_dentries(cluster, "file") == 2


@pytest.mark.parametrize("resets_journal", [False, True], ids=["kept-journal", "reset-journal"])
def test_operations_of_the_mount_survive(cluster, resets_journal):
    with cluster.mount_client() as client:
        client.make_directories("/directory")
    cluster.flush_journals()
    client = cluster.mount_client()
    for name in ("former", "removed", "replaced", "appended"):
        client.write_file(f"/directory/{name}", name.encode())
    stop_unflushed(cluster, client)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/directory")
    with Mount(cluster, "--read-write") as mount:
        (mount / "directory/former").rename(mount / "directory/renamed")
        for name in ("removed", "replaced"):
            (mount / "directory" / name).unlink()
        (mount / "directory/replaced").write_bytes(b"new")
        with (mount / "directory/appended").open("ab") as file:
            file.write(b" twice")
    recover_dentries(cluster)
    assert count_dentries(cluster, "former") == 1
    if resets_journal:
        reset_journal(cluster)

    cluster.recover_filesystem()

    assert read_contents(cluster.snapshot_tree("/directory")) == {
        "/directory/renamed": b"former",
        "/directory/replaced": b"new",
        "/directory/appended": b"appended twice",
    }
    assert_usable(cluster)
