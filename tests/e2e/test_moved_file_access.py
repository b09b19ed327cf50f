"""A doubtful location gives another user a file that only an ACL, a key or a former mode hides."""

from harness import damage
from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.objects import format_object_name, read_omap
from test_shared_inode_number import recover_shared_number
from test_snapshot_access import OTHER_UID, OWNER_UID, read_as_other_user

COLLEAGUE_UID = 1003
# `setfacl -m u:1003:rx` on a directory with mode 0700. The mask makes the mode 0750.
COLLEAGUE_ACL = encode_acl(7, 0, 0, (NAMED_USER, 5, COLLEAGUE_UID))
SNAPSHOT_PATH = "/.snap/nightly/shared/file"


def recover_file_moved_before_snapshot(cluster, read_file, private_mode, acl=None, later_modes=None):
    """/shared/file moves to /private and is overwritten, and the root then gets a snapshot.

    The rename's event is lost. `later_modes` are set after the snapshot. Returns read_file(SNAPSHOT_PATH).
    """
    with cluster.mount_client() as client:
        for path, mode in (("/shared", 0o750), ("/private", private_mode)):
            client.mkdir(path, mode)
            client.chown(path, OWNER_UID, OTHER_UID)
        if acl:
            client.setxattr("/private", ACCESS_ACL, acl, 0)
        client.write_file("/shared/file", b"public")
        client.chown("/shared/file", OWNER_UID, OWNER_UID)
        shared_object = format_object_name(client.get_inode("/shared"))
        private_inode = client.get_inode("/private")
    cluster.flush_journals()
    assert read_file(cluster, "/shared/file") == b"public"
    stored_dentry = read_omap(cluster.open_pool(cluster.metadata_pool), shared_object)["file_head"]
    with cluster.mount_client() as client:
        client.rename("/shared/file", "/private/file")
        client.write_file("/private/file", b"SECRET")
    cluster.flush_journals()  # A cap flush after the snapshot would store a snapshot dentry in /private.
    with cluster.mount_client() as client:
        client.mkdir("/.snap/nightly", 0o755)
        for path, mode in (later_modes or {}).items():
            client.chmod(path, mode)
    assert [read_file(cluster, path) for path in (SNAPSHOT_PATH, "/private/file")] == [None, None]
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, shared_object, "file_head", stored_dentry)
    damage.delete_dentry(cluster, private_inode, "file")
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree("/.snap/nightly")[SNAPSHOT_PATH].content == b"SECRET"
    assert read_file(cluster, "/private/file") is None
    return read_file(cluster, SNAPSHOT_PATH)


def test_snapshot_hides_a_file_that_moved_to_a_directory_with_an_acl(cluster):
    assert recover_file_moved_before_snapshot(cluster, read_as_other_user, 0o700, COLLEAGUE_ACL) is None


def test_snapshot_hides_a_moved_file_although_its_former_directory_was_closed_later(cluster):
    """The old_inode of /shared still has mode 0750."""
    later_modes = {"/shared": 0o700}
    assert recover_file_moved_before_snapshot(cluster, read_as_other_user, 0o700, None, later_modes) is None


def read_with_restricted_key(cluster, path):
    """Reads as uid 2000 with a key for /shared. Returns None if `path` is absent or denied."""
    path = path.replace(SNAPSHOT_PATH, "/shared/.snap/_nightly_1/file")
    if not path.startswith("/shared/"):
        return None
    user = str(OTHER_UID)
    conf = {"id": "user", "keyring": str(cluster.directory / "user.keyring"), "client_mountpoint": "/shared"}
    conf |= {"client_permissions": "true", "client_mount_uid": user, "client_mount_gid": user}
    with cluster.mount_client(conf) as client:
        try:
            return client.read_file(path.removeprefix("/shared"))
        except (FileNotFoundError, PermissionError):
            return None


def test_snapshot_hides_a_file_that_moved_out_of_the_path_of_a_key(start_cluster):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/shared", "rw", "-o", keyring_path)
    content = recover_file_moved_before_snapshot(cluster, read_with_restricted_key, 0o750)
    assert content is None, f"the restricted key reads {content}"


def test_control_snapshot_hides_a_file_that_moved_to_a_directory_with_mode_0700(cluster):
    assert recover_file_moved_before_snapshot(cluster, read_as_other_user, 0o700) is None


def read_file_that_follows_its_backtrace(cluster, has_acl):
    """The file has mode 0644 in /bob, which denies group 2000. A backtrace moves it to /alice."""
    with cluster.mount_client() as client:
        for path in ("/alice", "/bob"):
            client.mkdir(path, 0o700)
            client.chown(path, 0, OTHER_UID)
        if has_acl:
            client.setxattr("/bob", ACCESS_ACL, COLLEAGUE_ACL, 0)
    options = {"alice_mode": 0o750, "bob_mode": 0o750 if has_acl else 0o700, "bob_file_mode": 0o644}
    _, record = recover_shared_number(cluster, b"secret", True, newer_user="alice", **options)
    with cluster.mount_client() as client:
        client.write_file("/bob/probe", b"probe")
    assert read_as_other_user(cluster, "/bob/probe") is None
    return read_as_other_user(cluster, record["path"])


def test_file_that_leaves_a_directory_with_an_acl_gets_no_further_reader(cluster):
    assert read_file_that_follows_its_backtrace(cluster, has_acl=True) is None


def test_control_file_that_leaves_a_directory_with_mode_0700_gets_no_further_reader(cluster):
    assert read_file_that_follows_its_backtrace(cluster, has_acl=False) is None
