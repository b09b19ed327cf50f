"""The operator undoes damage that the first job has seen, and whose repair it has not begun to write.

A write of the mount prevents the rollback of that job. Unless stated otherwise, the control has none.
"""

import pytest

from harness import damage
from harness.mount import Mount
from harness.objects import format_object_name, read_object, read_omap
from harness.replacement import write_through_mount
from test_snapshot_access import OWNER_UID

OBJECT_SIZE = 4 << 20
ROOT_INODE = 1

with_and_without_write = pytest.mark.parametrize("has_mount_write", [True, False], ids=["kept", "control"])


def plan_and_write(cluster, has_mount_write):
    cluster.run_nsrebuild("plan")
    if has_mount_write:
        write_through_mount(cluster, "/scratch/new")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/scratch")


@with_and_without_write
def test_sparse_file_is_intact_once_the_lost_object_is_restored(start_cluster, has_mount_write):
    cluster = start_cluster(pgs=1, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project"):
            client.make_directories(directory)
        client.write_file("/project/small", b"data")
        client.write_file("/project/sparse", b"first")
        client.write_file("/project/sparse", b"last", 2 * OBJECT_SIZE)
        name = format_object_name(client.get_inode("/project/small"))
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)
    xattrs = dict(pool.get_xattrs(name))
    damage.delete_objects(cluster, [name], cluster.data_pool)
    plan_and_write(cluster, has_mount_write)
    pool.write_full(name, b"data")
    for key, value in xattrs.items():
        pool.set_xattr(name, key, value)

    cluster.recover_filesystem("--restart")

    paths = [finding["path"] for finding in cluster.read_audit_log() if finding["code"].startswith("data-")]
    assert not paths, f"no object is lost, but the successor doubts the data of {paths}"


@with_and_without_write
def test_restored_private_directory_proves_the_owner_of_its_file(cluster, has_mount_write):
    with cluster.mount_client() as client:
        client.make_directories("/scratch")
        client.mkdir("/home", 0o700)
        client.write_file("/home/file", b"data")
        for path in ("/home", "/home/file"):
            client.chown(path, OWNER_UID, OWNER_UID)
        home_inode = client.get_inode("/home")
    cluster.fail_flushed_filesystem()
    root_object = format_object_name(ROOT_INODE)
    dentry = read_omap(cluster.open_pool(cluster.metadata_pool), root_object)["home_head"]
    damage.delete_dentry(cluster, ROOT_INODE, "home")
    damage.delete_dirfrags(cluster, home_inode)
    cluster.run_nsrebuild("plan")
    if has_mount_write:
        write_through_mount(cluster, "/scratch/new")
    damage.set_omap_value(cluster, root_object, "home_head", dentry)

    cluster.recover_filesystem("--restart", "--infer-owners")

    tree = cluster.snapshot_tree()
    assert tree["/home"].uid == OWNER_UID
    assert tree["/home/file"].uid == OWNER_UID, "the successor takes the restored attributes for lost"


def recover_with_restored_journal(cluster, change_through_mount):
    """Only the journal has `mv partial current`. Returns the contents of the files by path."""
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project", "/versions"):
            client.make_directories(directory)
        client.write_file("/versions/first", b"former")
        client.link("/versions/first", "/project/current")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/partial", b"current")
        client.rename("/project/partial", "/project/current")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    pool = cluster.open_pool(cluster.metadata_pool)
    journal = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    damage.delete_objects(cluster, journal)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        change_through_mount(mount)
    for name, content in journal.items():
        pool.write_full(name, content)

    cluster.recover_filesystem("--restart")

    return {path: entry.content for path, entry in cluster.snapshot_tree().items() if not entry.is_directory}


@pytest.mark.parametrize("written_directory", ["/project", "/scratch"], ids=["kept", "control"])
def test_file_of_a_restored_journal_replaces_a_stored_link(cluster, written_directory):
    """The control's mount writes in another directory."""
    files = recover_with_restored_journal(
        cluster, lambda mount: (mount / f"{written_directory}/new").write_bytes(b"new")
    )
    assert files["/project/current"] == b"current", f"the stored link outranks the restored journal: {files}"


def test_file_of_the_mount_keeps_its_name_against_a_restored_journal(cluster):
    def replace_link(mount):
        (mount / "/project/current").unlink()
        (mount / "/project/current").write_bytes(b"mount")

    files = recover_with_restored_journal(cluster, replace_link)
    assert files["/project/current"] == b"mount"
    assert b"current" in files.values()
