"""Two files have one inode number, and only one of their dentries survives."""

import struct

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap

DENTRY_INODE_OFFSET = 31


@pytest.mark.parametrize("loses_journal", [False, True], ids=["intact-journal", "lost-journal"])
def test_surviving_dentry_does_not_get_another_users_data(cluster, loses_journal):
    """Bob's dentry gets the number of Alice's file, which is the state after a reset of the inode table."""
    with cluster.mount_client() as client:
        for user, uid, contents in (("alice", 1001, b"secret"), ("bob", 1002, b"public")):
            client.make_directories(f"/{user}", 0o700)
            client.write_file(f"/{user}/file", contents, mode=0o600)
            client.chown(f"/{user}/file", uid, uid)
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    name = format_object_name(tree["/bob"].inode)
    value = bytearray(read_omap(cluster.open_pool(cluster.metadata_pool), name)["file_head"])
    assert struct.unpack_from("<Q", value, DENTRY_INODE_OFFSET) == (tree["/bob/file"].inode,)
    struct.pack_into("<Q", value, DENTRY_INODE_OFFSET, tree["/alice/file"].inode)
    damage.set_omap_value(cluster, name, "file_head", bytes(value))
    damage.delete_objects(cluster, [format_object_name(tree["/bob/file"].inode)], cluster.data_pool)
    damage.delete_dirfrags(cluster, tree["/alice"].inode)
    if loses_journal:
        damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    owners = [entry.uid for entry in cluster.snapshot_tree().values() if entry.content == b"secret"]
    assert owners == [0]
