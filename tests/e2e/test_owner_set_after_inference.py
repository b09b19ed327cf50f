"""A chown through the mount survives a replacement, even if an earlier release had inferred that uid."""

import os

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from test_kept_writes_of_replaced_job import publish_directories, requires_previous_release
from test_upgrade import FIRST_UID, SECOND_UID, build_previous_release

pytestmark = [
    pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse"),
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner"),
    requires_previous_release,
    pytest.mark.timeout(1800),
]


def publish_inferred_owner(cluster, mode=None):
    """The earlier release gives /home/file to FIRST_UID. Its mount sets `mode` unless it is None."""
    with cluster.mount_client() as client:
        client.mkdir("/home", 0o700)
        client.write_file("/home/file", b"data", mode=0o600)
        for path in ("/home", "/home/file"):
            client.chown(path, FIRST_UID, FIRST_UID)
        directory_inode = client.get_inode("/home")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "program_path", build_previous_release())
        publish_directories(cluster, True, "--infer-owners")
        if mode is not None:
            with Mount(cluster, "--read-write") as mount:
                os.chmod(mount / "home/file", mode)


@pytest.mark.parametrize("uid", [FIRST_UID, SECOND_UID], ids=["inferred-uid", "control"])
def test_owner_that_was_set_after_the_revocation_stays(cluster, uid):
    publish_inferred_owner(cluster)
    publish_directories(cluster, False, "--restart")
    with Mount(cluster, "--read-write") as mount:
        os.chown(mount / "home/file", uid, uid)
        os.chmod(mount / "home/file", 0o640)
    cluster.recover_filesystem("--restart")
    entry = cluster.snapshot_tree()["/home/file"]
    assert (entry.uid, entry.gid, entry.mode) == (uid, uid, 0o640)


def test_revocation_that_a_successor_has_not_published_is_repeated(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/other/child")
        other_inode = client.get_inode("/other")
    publish_inferred_owner(cluster)
    damage.delete_dirfrags(cluster, other_inode)
    cluster.run_nsrebuild("plan", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/other")
    with Mount(cluster, "--read-write") as mount:
        (mount / "other/created").write_bytes(b"data")
    cluster.recover_filesystem("--restart")
    entry = cluster.snapshot_tree()["/home/file"]
    assert (entry.uid, entry.gid, entry.mode) == (0, 0, 0o600)


def test_mode_that_the_revocation_replaces_is_reported(cluster):
    publish_inferred_owner(cluster, 0o666)
    cluster.recover_filesystem("--restart")
    entry = cluster.snapshot_tree()["/home/file"]
    assert (entry.uid, entry.gid, entry.mode) == (0, 0, 0o600)
    records = cluster.read_audit_log()
    assert [record["path"] for record in records if record["code"] == "attributes-lost"] == ["/home/file"]
