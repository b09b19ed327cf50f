"""One flipped bit in the ancestor entry of a backtrace must not move an inode with intact records."""

import struct

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name
from harness.tree import assert_trees_equal, find_paths

ANCESTOR_NAME = "results"


def create_filesystem(cluster, is_directory):
    """The inode numbers of /alice/thesis and /bob/results differ in bit 0. Returns the tree."""
    with cluster.mount_client() as client:
        client.make_directories("/alice", 0o700)
        client.make_directories("/bob")
        # The version of /bob/results must exceed that of /alice/thesis.
        for index in range(100):
            client.write_file(f"/bob/padding{index}")
            if index > 20 and client.get_inode(f"/bob/padding{index}") % 2 == 1:
                break
        if is_directory:
            client.mkdir("/alice/thesis", 0o700)
        else:
            client.write_file("/alice/thesis", b"private")
        client.make_directories(f"/bob/{ANCESTOR_NAME}")
        client.write_file(f"/bob/{ANCESTOR_NAME}/table", b"public")
    tree = cluster.snapshot_tree()
    assert tree["/alice/thesis"].inode ^ tree[f"/bob/{ANCESTOR_NAME}"].inode == 1
    cluster.fail_flushed_filesystem()
    return tree


def flip_backtrace_bit(cluster, expected, field):
    pool = cluster.open_pool(cluster.data_pool)
    object_name = format_object_name(expected[f"/bob/{ANCESTOR_NAME}/table"].inode)
    backtrace = bytearray(pool.get_xattr(object_name, "parent"))
    if field in ("inode_number", "directory_number"):
        backtrace[backtrace.index(struct.pack("<Q", expected[f"/bob/{ANCESTOR_NAME}"].inode))] ^= 1
    elif field == "name_length":
        backtrace[backtrace.index(ANCESTOR_NAME.encode()) - 4] ^= 1
    pool.set_xattr(object_name, "parent", bytes(backtrace))


@pytest.mark.parametrize("field", ["inode_number", "directory_number", "name_length", "control"])
def test_intact_inodes_keep_their_paths(cluster, field):
    expected = create_filesystem(cluster, is_directory=field == "directory_number")
    flip_backtrace_bit(cluster, expected, field)
    print(cluster.recover_filesystem().stdout)
    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("field", ["directory_number", "control"])
def test_intact_directory_keeps_its_path_or_is_reported_if_the_ancestors_dentry_is_lost(cluster, field):
    expected = create_filesystem(cluster, is_directory=True)
    flip_backtrace_bit(cluster, expected, field)
    damage.delete_dirfrags(cluster, expected["/bob"].inode)
    cluster.recover_filesystem()
    tree = cluster.snapshot_tree()
    (path,) = find_paths(tree, expected["/alice/thesis"].inode)
    assert_trees_equal({path: tree[path]}, {path: expected["/alice/thesis"]})
    (table_path,) = find_paths(tree, expected[f"/bob/{ANCESTOR_NAME}/table"].inode)
    assert tree[table_path].content == b"public"
    if field == "control":
        assert path == "/alice/thesis"
    else:
        # A rename and a rollback of the metadata pool leave the same claims.
        assert path.startswith("/lost+found/name-collision/")
        finding = list_path_findings(cluster, path)["descendant-override"]
        assert finding["previous_path"] == "/alice/thesis"
        assert finding["detail"] == f"it may still be 'thesis' in directory {expected['/alice'].inode:#x}"
