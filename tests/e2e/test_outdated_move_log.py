"""A replaced job's move log must not outrank what clients did through an MDS after that job."""

import errno
import stat

import pytest

from cases import create_files, flush_changes, stop_unflushed
from harness import damage
from harness.cluster import Cluster
from harness.interlock import remove_interlock
from harness.interrupted_jobs import create_lost_renames
from harness.mount import Mount, is_fuse_accessible
from harness.process import get_ceph_major_version
from harness.tree import assert_trees_equal

SECRET = b"written after chmod 600"


def publish_and_start_mds(cluster, subtree="/"):
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()


def list_findings(cluster, inode):
    return [record["code"] for record in cluster.read_audit_log() if record["inode"] == hex(inode)]


def change_and_lose_moved_file(cluster, directory):
    """Returns the file's entry after the second recovery."""
    with cluster.mount_client() as client:
        client.make_directories("/unrelated")
        # A client does not look up names in a directory that counts no entries.
        client.make_directories("/source/remaining")
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    damage.delete_dirfrags(cluster, tree["/unrelated"].inode)
    publish_and_start_mds(cluster, "/" if directory == "/target" else "/unrelated")
    path = f"{directory}/file"
    with cluster.mount_client() as client:
        client.chown(path, 3003, 3003)
        client.chmod(path, 0o600)
        client.write_file(path, SECRET)
        client.sync_fs()
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree[directory].inode, "file")

    cluster.recover_filesystem()
    (entry,) = (entry for entry in cluster.snapshot_tree().values() if entry.content == SECRET)
    return entry


@pytest.mark.parametrize("directory", ["/target", "/source"], ids=["published-move", "unpublished-move"])
def test_earlier_owner_and_mode_do_not_return_as_repaired(cluster, directory):
    entry = change_and_lose_moved_file(cluster, directory)
    findings = list_findings(cluster, entry.inode)
    assert (entry.uid, stat.S_IMODE(entry.mode)) in ((0, 0o600), (3003, 0o600)), findings


def test_lost_owner_of_an_unpublished_move_is_reported(cluster):
    entry = change_and_lose_moved_file(cluster, "/source")
    assert entry.uid == 3003 or "attributes-lost" in list_findings(cluster, entry.inode)


def test_file_that_a_client_deleted_does_not_return(cluster):
    client = cluster.mount_client()
    create_files(client, "/project", 2)
    flush_changes(cluster, client)
    client.rename("/project/f0", "/project/renamed")
    tree = stop_unflushed(cluster, client)
    damage.delete_backtrace(cluster, tree["/project/renamed"].inode)
    publish_and_start_mds(cluster)
    with cluster.mount_client() as client:
        client.unlink("/project/renamed")
        expected = client.snapshot_tree()
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)


def delete_without_purging(cluster):
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    client = cluster.mount_client()
    client.write_file("/deleted", b"content")
    client.sync_fs()
    client.unlink("/deleted")
    stop_unflushed(cluster, client)


def test_purged_file_does_not_return_in_lost_and_found(cluster):
    delete_without_purging(cluster)
    publish_and_start_mds(cluster)
    records = cluster.read_audit_log()
    created_inodes = {record["inode"] for record in records if record["code"] == "lost-found-created"}
    with cluster.mount_client() as client:
        try:
            if client.path_exists("/lost+found"):
                client.remove_tree("/lost+found")
        except OSError as error:
            # Ceph 18 lists lost+found, whose statistics still count the file that replay has made a stray.
            # A client of Ceph 16 rarely finds lost+found, and then not the entry that it lists there.
            assert error.errno == (errno.ENOTEMPTY if get_ceph_major_version() == 18 else errno.ENOENT)
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()
    # The client could not remove the three directories of the first job's lost+found.
    tree = cluster.snapshot_tree()
    assert [path for path, entry in tree.items() if not entry.is_directory] == []
    assert {hex(entry.inode) for path, entry in tree.items() if path != "/"} <= created_inodes


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_purge_of_a_file_that_the_mount_has_changed_is_reported(cluster):
    delete_without_purging(cluster)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (path,) = (mount / "lost+found/deleted").glob("*/*")
        inode = path.stat().st_ino
        path.chmod(0o600)
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()
    assert "data-missing" in list_findings(cluster, inode)
