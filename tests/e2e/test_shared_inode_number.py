"""Two files have one inode number, and only one of their dentries survives."""

import struct

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap

DENTRY_INODE_OFFSET = 31


def recover_shared_number(cluster, secret, loses_journal):
    """Bob's dentry gets the number of Alice's file, which is the state after a reset of the inode table.

    Returns the entry that has `secret`, and the detail of its finding.
    """
    with cluster.mount_client() as client:
        for user, uid, contents in (("alice", 1001, secret), ("bob", 1002, b"public")):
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

    ((path, entry),) = [item for item in cluster.snapshot_tree().items() if item[1].content == secret]
    (record,) = [record for record in cluster.read_audit_log() if record["code"] == "inode-reused"]
    assert record["path"] == path
    assert f"'file' with the same number in directory {tree['/alice'].inode:#x}" in record["detail"]
    return entry, record["detail"]


@pytest.mark.parametrize(
    "secret, loses_journal",
    [(b"secret", False), (b"longer secret", True)],
    ids=["intact-journal", "lost-journal-and-longer-file"],
)
def test_surviving_dentry_does_not_get_another_users_data(cluster, secret, loses_journal):
    entry, detail = recover_shared_number(cluster, secret, loses_journal)
    assert (entry.uid, entry.gid, entry.mode & 0o7777) == (0, 0, 0o600)
    assert "it had uid 1002, gid 1002 and mode 0600" in detail


def test_dentry_keeps_exactly_its_stored_access_after_a_journal_loss(cluster):
    """A rename of Bob's file in the lost journal leaves the same evidence."""
    entry, detail = recover_shared_number(cluster, b"secret", loses_journal=True)
    assert (entry.uid, entry.gid, entry.mode & 0o7777, entry.size) == (1002, 1002, 0o600, len(b"public"))
    assert "taken for a rename" in detail
