"""A listing without an ACL column gives the owning group no access that the backup's ACL denies."""

import pytest

from harness import damage
from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.restore import create_entries, lose_dirfrags, lose_journal, restore_attributes, write_listing

ALICE, BOB, GROUP = 1001, 1002, 2001
PATH = "/project/salaries"
EXIT_INCONSISTENT = 4
LATEST = ("--backup", "latest")


def back_up_file(cluster):
    """The file has user:bob:rw-, group::--- and mask::rw-, so `find` prints mode 0660. Returns the tree."""
    with cluster.mount_client() as client:
        client.call_function(
            create_entries, [("/project/", ALICE, GROUP, 0o755), (PATH, ALICE, GROUP, 0o660)]
        )
        client.setxattr(PATH, ACCESS_ACL, encode_acl(6, 0, 0, (NAMED_USER, 6, BOB)), 0)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    tree = cluster.snapshot_tree()
    assert tree[PATH].mode == 0o660 and tree[PATH].xattrs
    return tree


def check_group_access(cluster, tree):
    entry = cluster.snapshot_tree()[PATH]
    is_denied = entry.xattrs == tree[PATH].xattrs or entry.mode & 0o070 == 0
    assert is_denied, f"the owning group has the mask: mode {entry.mode:o}, xattrs {entry.xattrs}"


@pytest.mark.parametrize("order", ["control_one_command", "backup_first", "listing_first"])
def test_owning_group_does_not_get_the_mask(cluster, tmp_path, order):
    tree = back_up_file(cluster)
    lose_dirfrags(cluster, ["/project"])
    listing = ("--listing", write_listing(tmp_path / "find.csv", tree))
    commands = {
        "control_one_command": [listing + LATEST],
        "backup_first": [LATEST, listing],
        "listing_first": [listing, LATEST],
    }
    for options in commands[order]:
        restore_attributes(cluster, *options)
    check_group_access(cluster, tree)


def test_partial_backup_does_not_hide_the_acl_of_the_whole_one(cluster, tmp_path):
    """The timer runs between the loss of the dirfrag and the recovery."""
    tree = back_up_file(cluster)
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    cluster.replay_journals()
    cluster.run_nsrebuild("backup", expected_code=EXIT_INCONSISTENT)
    lose_journal(cluster)
    restore_attributes(cluster, "--listing", write_listing(tmp_path / "find.csv", tree), *LATEST)
    check_group_access(cluster, tree)
