"""Deleted files whose objects remain. None may return to the tree, or be purged from lost+found."""

import os
import struct

from cases import Expectation, create_files, flush_changes, register_case, stop_unflushed
from harness import damage, objects
from harness.process import wait_until

DELETED_PATHS = ("/deleted/f0", "/deleted/f1")


def delete_files(cluster):
    """Deletes a flushed directory while the MDS may purge nothing. Returns the client and the files."""
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    client = cluster.mount_client()
    create_files(client, "/deleted", 2)
    create_files(client, "/kept", 2)
    flush_changes(cluster, client)
    tree = client.snapshot_tree()
    return client, {path: tree[path] for path in DELETED_PATHS}


def queue_deleted_files(cluster):
    client, deleted = delete_files(cluster)
    for path in DELETED_PATHS:
        client.unlink(path)
    client.unmount()

    def is_queued():
        cluster.flush_journals()
        return cluster.run_mds_command(0, "perf dump")["mds_cache"]["num_strays"] == 0

    wait_until(is_queued, "the strays are in the purge queue")
    cluster.flush_journals()
    return stop_unflushed(cluster, cluster.mount_client()), deleted


@register_case()
def open_files_in_stray_directories(cluster):
    client, deleted = delete_files(cluster)
    for path in DELETED_PATHS:
        client.open(path, os.O_RDONLY)
        client.unlink(path)
    flush_changes(cluster, client)
    return Expectation(stop_unflushed(cluster, client), {"deleted"}, lost_found=deleted)


@register_case()
def deletion_known_only_to_the_journal(cluster):
    client, deleted = delete_files(cluster)
    client.remove_tree("/deleted")
    return Expectation(stop_unflushed(cluster, client), {"deleted"}, lost_found=deleted)


@register_case()
def intact_purge_queue(cluster):
    tree, deleted = queue_deleted_files(cluster)
    return Expectation(tree, {"deleted"}, lost_found=deleted)


@register_case()
def purge_queue_with_a_corrupt_header(cluster):
    tree, deleted = queue_deleted_files(cluster)
    damage.overwrite_object(cluster, objects.format_object_name(0x500))
    return Expectation(tree, {"deleted", "purge-queue-damaged"}, lost_found=deleted)


@register_case()
def purge_queue_with_a_corrupt_item(cluster):
    """The item's file is still known to be unlinked, since its backtrace names a stray directory."""
    tree, deleted = queue_deleted_files(cluster)
    name = objects.format_object_name(0x500, 1)
    queue = objects.read_object(cluster.open_pool(cluster.metadata_pool), name)
    # The inode number is preceded by the entry's length, the item's envelope and its action.
    damage.overwrite_object(
        cluster, name, queue.index(struct.pack("<Q", deleted["/deleted/f0"].inode)) - 11, 19
    )
    return Expectation(tree, {"deleted", "purge-queue-damaged"}, lost_found=deleted)
