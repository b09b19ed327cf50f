"""Updates that `cephfs-journal-tool` has erased are reported, and so is their return after later service."""

import dataclasses
import stat

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.tree import assert_trees_equal


def crash_after_chmod(cluster, mode):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        client.chown("/project/file", 1000, 1001)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/project/file", mode)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


@pytest.mark.parametrize("command", ["splice", "reset", "recover-and-reset", "control"])
def test_erased_update_is_reported(cluster, command):
    crash_after_chmod(cluster, 0o600)
    rank_option = f"--rank={cluster.filesystem_name}:0"
    if command == "recover-and-reset":
        cluster.run_tool("cephfs-journal-tool", rank_option, "event", "recover_dentries", "summary")
        cluster.reset_journal()
    elif command == "splice":
        cluster.run_tool("cephfs-journal-tool", rank_option, "event", "splice", "--type=UPDATE", "summary")
    elif command == "reset":
        cluster.reset_journal()
    cluster.recover_filesystem()
    is_applied = stat.S_IMODE(cluster.snapshot_tree()["/project/file"].mode) == 0o600
    is_reported = "journal-damaged" in [record["code"] for record in cluster.read_audit_log()]
    assert is_applied != is_reported


def test_reset_of_a_flushed_journal_is_not_reported(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project/removed")
        client.write_file("/project/removed/file", b"data")
        client.remove_tree("/project/removed")
    cluster.fail_flushed_filesystem()
    cluster.reset_journal()
    cluster.recover_filesystem()
    assert "journal-damaged" not in [record["code"] for record in cluster.read_audit_log()]


@pytest.mark.parametrize("keeps_leftovers", [True, False], ids=["leftovers", "control"])
def test_discarded_update_of_an_unchanged_directory_widens_no_access(cluster, keeps_leftovers):
    crash_after_chmod(cluster, 0o666)
    leftover_names = damage.list_journal_objects(cluster, 0)[1:] if keeps_leftovers else []
    cluster.reset_journal()
    cluster.replay_journals()
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    names = damage.list_journal_objects(cluster, 0)
    damage.delete_objects(cluster, [name for name in names if name not in leftover_names])
    cluster.recover_filesystem()
    findings = list_path_findings(cluster, "/project/file")
    if keeps_leftovers:
        # A live journal that has lost only its header leaves the same objects.
        detail = findings["attributes-uncertain"]["detail"]
        assert detail == "1000:1001 0644 -> 1000:1001 0666, restricted to 1000:1001 0644"
    else:
        assert not findings
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_live_journal_without_a_header_restricts_only_changes_of_stored_access(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in ("narrowed", "transferred", "written"):
            client.write_file(f"/project/{name}", b"data")
            client.chown(f"/project/{name}", 1000, 1001)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/project/narrowed", 0o600)
        client.chown("/project/transferred", 1002, 1001)
        client.write_file("/project/written", b"more data")
        client.write_file("/project/created", b"data")
        client.chown("/project/created", 1002, 1003)
        client.chmod("/project/created", 0o666)
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, damage.list_journal_objects(cluster, 0)[:1])
    cluster.recover_filesystem()
    path = "/project/transferred"
    detail = list_path_findings(cluster, path)["attributes-uncertain"]["detail"]
    assert detail == "1000:1001 0644 -> 1002:1001 0644, restricted to 0:1001 0644"
    expected[path] = dataclasses.replace(expected[path], uid=0)
    assert_trees_equal(cluster.snapshot_tree(), expected)
