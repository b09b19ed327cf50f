"""Two files have one inode number, and only one of their dentries survives."""

import struct

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name, read_omap
from test_forged_backtraces import ROOT_INODE
from test_snapshot_access import read_as_other_user

DENTRY_INODE_OFFSET = 31


def create_shared_number(
    cluster, secret, *, alice_mode=0o700, bob_mode=0o700, bob_uid=1002, bob_file_mode=0o600, newer_user="bob"
):
    """Bob's dentry gets the number of Alice's file, which is the state after a reset of the inode table.

    `alice_mode` and `bob_mode` are those of /alice and /bob, and the file of `newer_user` has the higher
    version. Returns the tree before the damage.
    """
    files = (("alice", 1001, secret, 0o600), ("bob", bob_uid, b"public", bob_file_mode))
    with cluster.mount_client() as client:
        for user, uid, contents, mode in files:
            client.make_directories(f"/{user}", 0o700)
            for index in range(20 if user == newer_user else 0):
                client.symlink("file", f"/{user}/link{index}")
                client.unlink(f"/{user}/link{index}")
            client.write_file(f"/{user}/file", contents, mode=mode)
            client.chown(f"/{user}/file", uid, uid)
        client.chmod("/alice", alice_mode)
        client.chmod("/bob", bob_mode)
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    name = format_object_name(tree["/bob"].inode)
    value = bytearray(read_omap(cluster.open_pool(cluster.metadata_pool), name)["file_head"])
    assert struct.unpack_from("<Q", value, DENTRY_INODE_OFFSET) == (tree["/bob/file"].inode,)
    struct.pack_into("<Q", value, DENTRY_INODE_OFFSET, tree["/alice/file"].inode)
    damage.set_omap_value(cluster, name, "file_head", bytes(value))
    damage.delete_objects(cluster, [format_object_name(tree["/bob/file"].inode)], cluster.data_pool)
    return tree


def recover_shared_number(cluster, secret, loses_journal, **options):
    """Also deletes the dirfrag of /alice. Returns the entry that has `secret`, and its finding."""
    tree = create_shared_number(cluster, secret, **options)
    damage.delete_dirfrags(cluster, tree["/alice"].inode)
    if loses_journal:
        damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    ((path, entry),) = [item for item in cluster.snapshot_tree().items() if item[1].content == secret]
    (record,) = [record for record in cluster.read_audit_log() if record["code"] == "inode-reused"]
    assert record["path"] == path
    assert f"'file' with the same number in directory {tree['/alice'].inode:#x}" in record["detail"]
    return entry, record


@pytest.mark.parametrize(
    "secret, loses_journal, alice_mode",
    [(b"secret", False, 0o700), (b"longer secret", True, 0o700), (b"longer secret", True, 0o770)],
    ids=["intact-journal", "lost-journal-and-longer-file", "group-writable-directory"],
)
def test_surviving_dentry_does_not_get_another_users_data(cluster, secret, loses_journal, alice_mode):
    entry, record = recover_shared_number(cluster, secret, loses_journal, alice_mode=alice_mode)
    assert (entry.uid, entry.gid, entry.mode & 0o7777) == (0, 0, 0o600)
    assert "it had uid 1002, gid 1002 and mode 0600" in record["detail"]


def test_dentry_keeps_exactly_its_stored_access_after_a_journal_loss(cluster):
    """A rename of Bob's file in the lost journal leaves the same evidence."""
    entry, record = recover_shared_number(cluster, b"secret", loses_journal=True)
    assert (entry.uid, entry.gid, entry.mode & 0o7777, entry.size) == (1002, 1002, 0o600, len(b"public"))
    assert "taken for a rename" in record["detail"]


@pytest.mark.parametrize("alice_mode", [0o755, 0o775], ids=["owner-writable", "group-writable"])
def test_file_that_follows_its_backtrace_is_readable_by_no_further_user(cluster, alice_mode):
    entry, record = recover_shared_number(
        cluster, b"secret", loses_journal=True, alice_mode=alice_mode, bob_file_mode=0o644, newer_user="alice"
    )
    assert (record["path"], entry.uid) == ("/alice/file", 1002)
    assert read_as_other_user(cluster, "/alice/file") is None
    assert "mode 0644 becomes 0600" in record["detail"]


@pytest.mark.parametrize("case", ["file-of-root", "lost-directory-attributes", "lost-key"])
def test_public_file_does_not_grow_into_private_data(cluster, case):
    secret = b"longer secret"
    bob_uid = 0 if case == "file-of-root" else 1002
    tree = create_shared_number(cluster, secret, bob_mode=0o755, bob_uid=bob_uid, bob_file_mode=0o644)
    if case == "lost-key":
        damage.delete_dentry(cluster, tree["/alice"].inode, "file")
    else:
        damage.delete_dirfrags(cluster, tree["/alice"].inode)
    if case == "lost-directory-attributes":
        damage.delete_dentry(cluster, ROOT_INODE, "alice")
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    (path,) = [path for path, entry in cluster.snapshot_tree().items() if entry.content == secret]
    assert read_as_other_user(cluster, path) is None, f"another user reads {path}"
    assert "inode-reused" in list_path_findings(cluster, path)
