"""Damage elsewhere, which makes the newest backup partial, does not change which names return."""

import pytest

from harness import damage
from harness.restore import create_entries, lose_journal, restore_attributes

ALICE, GROUP = 1001, 2001
EXIT_INCONSISTENT = 4
HAS_DAMAGE = pytest.mark.parametrize("has_damage", [False, True], ids=["control", "corrupt_dentry"])


def create_tree(cluster):
    """Returns the inode of /other, which the MDS has not read since its restart."""
    entries = [("/public/", ALICE, GROUP, 0o755), ("/private/", ALICE, GROUP, 0o700)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [*entries, ("/other/", 0, 0, 0o755), ("/other/x", 0, 0, 0o644)])
        inode = client.get_inode("/other")
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    return inode


def back_up_and_restore(cluster, other_inode, has_damage):
    if has_damage:
        damage.corrupt_dentry(cluster, other_inode, "x")
    cluster.run_nsrebuild("backup", expected_code=EXIT_INCONSISTENT if has_damage else 0)
    lose_journal(cluster)
    restore_attributes(cluster, "--backup", "latest")
    return cluster.snapshot_tree()


@HAS_DAMAGE
def test_file_does_not_return_to_its_former_public_directory(cluster, has_damage):
    other_inode = create_tree(cluster)
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/public/report", ALICE, GROUP, 0o644)])
        client.sync_fs()
        cluster.run_nsrebuild("backup")
        client.rename("/public/report", "/private/report")
        client.write_file("/private/report", b"secret")
        client.sync_fs()
    tree = back_up_and_restore(cluster, other_inode, has_damage)
    modes = {path: oct(entry.mode) for path, entry in tree.items() if path.endswith("/report")}
    assert modes == {"/private/report": "0o644"}, "the file has the name of the older backup"


@HAS_DAMAGE
def test_names_of_the_newest_backup_return(cluster, has_damage):
    other_inode = create_tree(cluster)
    cluster.run_nsrebuild("backup")
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/public/new", ALICE, GROUP, 0o644)])
        client.symlink("new", "/public/link")
        client.sync_fs()
    tree = back_up_and_restore(cluster, other_inode, has_damage)
    assert {"/public/new", "/public/link"} <= set(tree), "the newest backup's names have not returned"
