"""A source gives no access at a path, a name or a layout that the evidence shows to be outdated."""

import time

import pytest

from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl, list_rights
from harness.process import wait_for_later_second
from harness.restore import (
    COMMAND,
    create_entries,
    lose_dirfrags,
    lose_journal,
    restore_attributes,
    write_listing,
    write_listing_with_acls,
)

ALICE, BOB, GROUP = 1001, 1002, 2001
SECRET = b"confidential"
NAMESPACE_XATTR = "ceph.dir.layout.pool_namespace"


def list_exposed_paths(cluster):
    """Returns the paths at which BOB can read SECRET."""
    tree = cluster.snapshot_tree()
    rights = list_rights(tree, BOB, [BOB])
    return sorted(path for path, right in rights if right == "read" and tree[path].content == SECRET)


def write_secret(client, path):
    client.write_file(path, SECRET)
    client.chown(path, ALICE, GROUP)


def restore_after_journal_loss(cluster, change_tree, lost_directories=()):
    """Only the journal and the backup have the changes of `change_tree`. Returns list_exposed_paths()."""
    entries = [("/alice/", ALICE, GROUP, 0o700), ("/team/", ALICE, GROUP, 0o750)]
    entries += [(path, ALICE, GROUP, 0o755) for path in ("/public/", "/public/project/", "/drafts/")]
    with cluster.mount_client() as client:
        entries += [(path, ALICE, GROUP, 0o644) for path in ("/drafts/report", "/public/project/old")]
        client.call_function(create_entries, entries)
        client.setxattr("/team", ACCESS_ACL, encode_acl(7, 5, 0, (NAMED_USER, 5, BOB)), 0)
        inodes = [client.get_inode(path) for path in lost_directories]
    cluster.flush_journals()
    with cluster.mount_client() as client:
        change_tree(client)
        client.sync_fs()
    assert list_exposed_paths(cluster) == []
    cluster.run_nsrebuild("backup")
    listing_path = write_listing(cluster.directory / "listing.csv", cluster.snapshot_tree())
    lose_journal(cluster, *inodes)
    assert list_exposed_paths(cluster) == []
    with cluster.mount_client() as client:
        for path in ("/public/project/new", "/team/new"):
            client.write_file(path)  # It sets the directory's ctime.
    cluster.run_nsrebuild(COMMAND, "--backup", "latest", "--yes")
    assert list_exposed_paths(cluster) == []
    restore_attributes(cluster, "--listing", listing_path)
    return list_exposed_paths(cluster)


def test_name_does_not_return_below_a_directory_whose_move_is_lost(cluster):
    def move_directory(client):
        client.rename("/public/project", "/alice/project")
        write_secret(client, "/alice/project/results")

    assert restore_after_journal_loss(cluster, move_directory) == []


def test_name_does_not_return_below_a_directory_whose_acl_change_is_lost(cluster):
    def replace_named_user(client):
        client.setxattr("/team", ACCESS_ACL, encode_acl(7, 5, 0, (NAMED_USER, 5, BOB + 1)), 0)
        write_secret(client, "/team/results")

    assert restore_after_journal_loss(cluster, replace_named_user) == []


def test_file_is_not_opened_at_its_former_path(cluster):
    def move_file(client):
        client.rename("/drafts/report", "/alice/report")
        write_secret(client, "/alice/report")

    assert restore_after_journal_loss(cluster, move_file, ["/drafts"]) == []


def test_file_stays_closed_until_the_lost_chmod_of_its_ancestor_is_redone(cluster):
    def close_directory(client):
        client.chmod("/public", 0o700)
        write_secret(client, "/public/project/old")

    assert restore_after_journal_loss(cluster, close_directory, ["/public/project"]) == []
    assert restore_attributes(cluster, "--backup", "latest")[1]["/public/project/old"] == "update-lost"
    with cluster.mount_client() as client:
        client.chmod("/public", 0o700)
    assert restore_attributes(cluster, "--backup", "latest")[0] == {"/public/project/old"}


@pytest.mark.parametrize("change", ["acl", "group", "owner", "wider acl"])
def test_listing_opens_nothing_below_a_directory_that_admits_other_users(cluster, change):
    """The directory's mode is the same in the listing and in the repaired tree."""
    uid, gid = BOB if change == "owner" else ALICE, BOB if change == "group" else GROUP
    with cluster.mount_client() as client:
        entries = [("/team/", uid, gid, 0o750), ("/team/d/", ALICE, GROUP, 0o755)]
        client.call_function(create_entries, [*entries, ("/team/d/file", ALICE, GROUP, 0o644)])
        if change == "acl":
            client.setxattr("/team", ACCESS_ACL, encode_acl(7, 5, 0, (NAMED_USER, 5, BOB)), 0)
        cluster.flush_journals()
        client.chown("/team", ALICE, GROUP)
        if change.endswith("acl"):
            client.setxattr("/team", ACCESS_ACL, encode_acl(7, 5, 0, (NAMED_USER, 5, BOB + 1)), 0)
        write_secret(client, "/team/d/file")
        client.sync_fs()
    assert list_exposed_paths(cluster) == []
    tree = cluster.snapshot_tree()
    listing_path = write_listing_with_acls(cluster.directory / "listing.csv", tree)
    lose_journal(cluster, tree["/team/d"].inode)
    reasons = restore_attributes(cluster, "--listing", listing_path)[1]
    assert list_exposed_paths(cluster) == []
    assert reasons == ({} if change == "wider acl" else {"/team/d/file": "update-lost"})


def restore_links(cluster, change_links, lost_directories):
    """The backup has /public/current as a name of /alice/v1. Returns the restored tree."""
    entries = [("/alice/", ALICE, GROUP, 0o700), ("/alice/old/", ALICE, GROUP, 0o755)]
    entries += [(f"/alice/{name}", ALICE, GROUP, 0o644) for name in ("v1", "v2")]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [*entries, ("/public/", ALICE, GROUP, 0o755)])
        client.link("/alice/v1", "/public/current")
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    wait_for_later_second(time.time())
    with cluster.mount_client() as client:
        change_links(client)
    lose_dirfrags(cluster, lost_directories)
    restore_attributes(cluster, "--backup", "latest")
    return cluster.snapshot_tree()


def rotate_link(client):
    client.rename("/public/current", "/public/previous")
    client.link("/alice/v2", "/public/current")


def withdraw_link(client):
    client.rename("/public/current", "/alice/old/current")
    client.write_file("/alice/v1", b"confidential")


def get_content(tree, path):
    return tree[path].content if path in tree else None


def test_reused_name_does_not_get_the_former_file(cluster):
    tree = restore_links(cluster, rotate_link, ["/public"])
    assert get_content(tree, "/public/current") in (None, b"v2")


def test_link_that_was_moved_to_a_private_directory_does_not_return(cluster):
    tree = restore_links(cluster, withdraw_link, ["/public", "/alice/old"])
    assert get_content(tree, "/public/current") is None


def test_control_unchanged_link_returns(cluster):
    tree = restore_links(cluster, lambda client: None, ["/public", "/alice/old"])
    assert get_content(tree, "/public/current") == b"v1"


def reassign_directory(client, cluster):
    client.setxattr("/tenants/bob", NAMESPACE_XATTR, b"alice", 0)
    client.write_file("/tenants/bob/old", b"data")
    client.sync_fs()
    cluster.flush_journals()
    client.setxattr("/tenants/bob", NAMESPACE_XATTR, b"bob", 0)


def move_file_into_directory_without_layout(client, cluster):
    client.mkdir("/alice", 0o700)
    client.setxattr("/alice", NAMESPACE_XATTR, b"alice", 0)
    client.write_file("/alice/delivery", b"data")
    client.rename("/alice/delivery", "/tenants/bob/delivery")


def set_layout_once(client, cluster):
    client.setxattr("/tenants/bob", NAMESPACE_XATTR, b"bob", 0)
    client.write_file("/tenants/bob/old", b"data")


def read_new_file_namespace(cluster):
    with cluster.mount_client() as client:
        client.write_file("/tenants/bob/new", b"data")
        layout = client.getxattr("/tenants/bob/new", "ceph.file.layout").decode()
    return layout.partition("pool_namespace=")[2]


def restore_layout(cluster, prepare_directory):
    """Returns the RADOS namespace of a file that is created after the restoration."""
    with cluster.mount_client() as client:
        entries = [("/tenants/", 0, 0, 0o755), ("/tenants/bob/", BOB, GROUP, 0o700)]
        client.call_function(create_entries, entries)
        prepare_directory(client, cluster)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/tenants"])
    assert restore_attributes(cluster, "--backup", "latest") == ({"/tenants/bob"}, {})
    return read_new_file_namespace(cluster)


@pytest.mark.parametrize(
    "prepare_directory, expected_namespace",
    [(reassign_directory, "bob"), (move_file_into_directory_without_layout, "")],
)
def test_backup_replaces_the_guessed_layout(cluster, prepare_directory, expected_namespace):
    assert restore_layout(cluster, prepare_directory) == expected_namespace


def test_control_layout_that_the_repair_guesses_correctly(cluster):
    assert restore_layout(cluster, set_layout_once) == "bob"


def test_layout_that_was_set_after_the_repair_stays(cluster):
    with cluster.mount_client() as client:
        client.call_function(
            create_entries, [("/tenants/", 0, 0, 0o755), ("/tenants/bob/", BOB, GROUP, 0o700)]
        )
        set_layout_once(client, cluster)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/tenants"])
    with cluster.mount_client() as client:
        client.setxattr("/tenants/bob", NAMESPACE_XATTR, b"new", 0)
    assert restore_attributes(cluster, "--backup", "latest") == ({"/tenants/bob"}, {})
    assert read_new_file_namespace(cluster) == "new"
