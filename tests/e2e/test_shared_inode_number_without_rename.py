"""Two files have one inode number. Neither was renamed or is in a snapshot, and the journal is intact."""

import struct
import time

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap
from harness.process import wait_until
from test_shared_inode_number import DENTRY_INODE_OFFSET


def create_and_remove_snapshot(client):
    client.mkdir("/unrelated/.snap/daily", 0o755)
    client.rmdir("/unrelated/.snap/daily")


@pytest.mark.parametrize("history", ["snapshot", "later-snapshot", "chmod", "later-entry", "control"])
def test_surviving_dentry_does_not_get_another_users_data(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/unrelated")
        if history == "later-snapshot":
            client.make_directories("/alice", 0o700)
        if history in ("snapshot", "later-snapshot"):
            create_and_remove_snapshot(client)
        for user, uid, contents in (("bob", 1002, b"public"), ("alice", 1001, b"secret")):
            client.make_directories(f"/{user}", 0o700)
            client.chown(f"/{user}", uid, uid)
            # The surviving dentry gets a higher version than the other file's backtrace.
            for index in range(20 if user == "bob" else 0):
                client.symlink("file", f"/{user}/link{index}")
            client.write_file(f"/{user}/file", contents, mode=0o600)
            client.chown(f"/{user}/file", uid, uid)
        write_time = time.time() + 2
        wait_until(lambda: time.time() > write_time, "the clock exceeds the rounded ctime")
        client.write_file("/alice/file", b"secret")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        if history == "later-entry":
            client.symlink("file", "/alice/link")
        if history in ("chmod", "later-entry"):
            client.chmod("/bob/file", 0o400)
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    name = format_object_name(tree["/bob"].inode)
    value = bytearray(read_omap(cluster.open_pool(cluster.metadata_pool), name)["file_head"])
    assert struct.unpack_from("<Q", value, DENTRY_INODE_OFFSET) == (tree["/bob/file"].inode,)
    struct.pack_into("<Q", value, DENTRY_INODE_OFFSET, tree["/alice/file"].inode)
    damage.set_omap_value(cluster, name, "file_head", bytes(value))
    damage.delete_objects(cluster, [format_object_name(tree["/bob/file"].inode)], cluster.data_pool)
    damage.delete_dirfrags(cluster, tree["/alice"].inode)

    cluster.recover_filesystem()

    owners = [entry.uid for entry in cluster.snapshot_tree().values() if entry.content == b"secret"]
    assert owners == [0], [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
