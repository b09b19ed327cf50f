"""A replaced job has not reset the journals, so they still have the dentries that it has decided against."""

import pytest

from harness import damage, decoding
from harness.mount import Mount
from harness.objects import format_object_name
from harness.process import wait_until
from harness.replacement import resumed_and_replaced, write_through_mount

JOURNAL_OBJECT = "200.00000001"


def read_files(cluster, directory):
    return {
        path: entry.content for path, entry in cluster.snapshot_tree(directory).items() if path != directory
    }


def publish_purged_link(start_cluster, path):
    """The journal has the link /home/link, and has lost its removal. A mount then writes the file `path`."""
    cluster = start_cluster(device_access=True)
    client = cluster.mount_client()
    client.make_directories("/home")
    client.make_directories("/scratch")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/home/file", b"data")
    client.link("/home/file", "/home/link")
    client.sync_fs()
    name = format_object_name(client.get_inode("/home/file"))
    intact_length = cluster.open_pool(cluster.metadata_pool).stat(JOURNAL_OBJECT)[0]
    client.unlink("/home/link")
    client.unlink("/home/file")
    client.sync_fs()
    client.unmount()
    wait_until(lambda: name not in cluster.list_objects(cluster.data_pool), "the file is purged")
    wait_until(lambda: not list(decoding.read_queued_inodes(cluster, 0)), "the purge queue's item expires")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_object(cluster, JOURNAL_OBJECT, offset=intact_length)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        assert list((mount / "/home").iterdir()) == []
        (mount / path).write_bytes(b"new")
    return cluster


@resumed_and_replaced
def test_file_of_the_mount_keeps_the_name_of_a_purged_link(start_cluster, options):
    cluster = publish_purged_link(start_cluster, "/home/link")

    cluster.recover_filesystem(*options)

    assert read_files(cluster, "/home") == {"/home/link": b"new"}


def test_link_of_a_purged_file_does_not_return(start_cluster):
    cluster = publish_purged_link(start_cluster, "/scratch/new")

    cluster.recover_filesystem("--restart")

    assert read_files(cluster, "/home") == {}


def replace_empty_file(cluster, client):
    """Two files are renamed to the same name, and the first of them is empty."""
    client.write_file("/source/second", b"current")
    client.write_file("/source/first", b"")
    client.sync_fs()
    client.rename("/source/first", "/target/name")
    client.rename("/source/second", "/target/name")


def replace_unlinked_name(cluster, client):
    """Rank 0 unlinks the name, and rank 1 then renames a hard link to it."""
    cluster.pin_directory(client, "/target", 0)
    client.write_file("/target/name", b"former")
    client.sync_fs()
    cluster.flush_journals()
    client.unlink("/target/name")
    client.sync_fs()
    cluster.pin_directory(client, "/target", 1)
    client.write_file("/source/second", b"current")
    client.link("/source/second", "/source/link")
    client.rename("/source/link", "/target/name")


def plan_peer_renames(start_cluster, run_workload):
    """The renames' leader, rank 1, loses its journal."""
    cluster = start_cluster(ranks=2, device_access=True)
    client = cluster.mount_client()
    client.make_directories("/scratch")
    for rank, path in enumerate(("/source", "/target")):
        client.make_directories(path)
        client.write_file(f"{path}/file", b"data")
        cluster.pin_directory(client, path, rank)
    client.sync_fs()
    cluster.flush_journals()
    run_workload(cluster, client)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.run_nsrebuild("plan")
    return cluster


@resumed_and_replaced
@pytest.mark.parametrize("run_workload", [replace_empty_file, replace_unlinked_name])
def test_published_rename_keeps_its_name(start_cluster, run_workload, options):
    cluster = plan_peer_renames(start_cluster, run_workload)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    write_through_mount(cluster, "/source/new")

    cluster.recover_filesystem(*options)

    assert read_files(cluster, "/target") == {"/target/file": b"data", "/target/name": b"current"}


def test_journal_still_replaces_the_stored_dentry_of_an_unpublished_directory(start_cluster):
    cluster = plan_peer_renames(start_cluster, replace_unlinked_name)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/scratch")
    write_through_mount(cluster, "/scratch/new")

    cluster.recover_filesystem("--restart")

    assert read_files(cluster, "/target") == {"/target/file": b"data", "/target/name": b"current"}
