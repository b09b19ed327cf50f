"""Sizes, layouts, times and symlink targets, compared with the MDS's own recovery."""

import os
import random
import time

import pytest

from cases import flush_changes, stop_flushed, stop_unflushed
from cases.data import MIB, create_directory
from harness import damage, objects
from harness.checks import assert_usable
from harness.tree import find_paths

OLD_TIME = 1_000_000_000


def wait_for_next_second():
    """python3-cephfs reports whole seconds."""
    time.sleep(1.05 - time.time() % 1)


def read_times(cluster):
    with cluster.mount_client() as client:
        return {
            path: (status.st_size, status.st_mtime.timestamp(), status.st_ctime.timestamp())
            for path, status in client.walk_tree()
        }


def test_times_of_open_files_and_pinned_directories_equal_replay(start_cluster):
    cluster = start_cluster(ranks=2)
    offsets = {"/first-object": 0, "/middle-object": 5 * MIB, "/unwritten": None}
    with cluster.mount_client() as client:
        client.make_directories("/pinned/old")
        cluster.pin_directory(client, "/pinned", 1)
        for path in (*offsets, "/closed"):
            client.write_file(path, bytes(9 * MIB))
            client.sync_fs()
            client.utime(path, (OLD_TIME, OLD_TIME))
        flush_changes(cluster, client)
    client = cluster.mount_client({"client_oc": "false"})
    descriptors = {path: client.open(path, os.O_WRONLY) for path in offsets}
    unwritten_ctime = client.lstat("/unwritten").st_ctime.timestamp()
    wait_for_next_second()
    start_time = int(time.time())
    client.rename("/pinned/old", "/pinned/new")
    client.sync_fs()
    for path, offset in offsets.items():
        if offset is not None:
            client.write(descriptors[path], b"overwritten", offset)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.save_checkpoint()
    cluster.replay_journals()
    expected = read_times(cluster)
    assert min(expected[path][1] for path in ("/first-object", "/middle-object", "/pinned")) >= start_time
    # Replay replaces the synced mtime by the time of a write that preceded it.
    expected["/unwritten"] = (9 * MIB, OLD_TIME, unwritten_ctime)

    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    cluster.recover_filesystem()

    assert read_times(cluster) == expected
    assert_usable(cluster)


def test_rebuilt_mtime_is_that_of_the_newest_object(cluster):
    """A backtrace write replaces the mtime of object 0, so the rebuilt mtime may be late but never early."""
    client = cluster.mount_client()
    client.make_directories("/lost")
    for name in ("overwritten", "old-name"):
        client.write_file(f"/lost/{name}", bytes(9 * MIB))
    flush_changes(cluster, client)
    wait_for_next_second()
    client.write_file("/lost/overwritten", b"middle", 5 * MIB)
    client.rename("/lost/old-name", "/lost/renamed")
    tree = stop_flushed(cluster, client)
    pool = cluster.open_pool(cluster.data_pool)
    expected = {
        path: time.mktime(pool.stat(objects.format_object_name(tree[path].inode, index))[1])
        for path, index in (("/lost/overwritten", 1), ("/lost/renamed", 0))
    }
    damage.delete_dirfrags(cluster, tree["/lost"].inode)

    cluster.recover_filesystem()

    times = read_times(cluster)
    assert {path: times[path][1] for path in expected} == expected


def test_object_size_is_inferred_after_a_lost_journal(cluster):
    client = cluster.mount_client()
    layouts = {"large": (16 * MIB, 40 * MIB), "single": (16 * MIB, 9 * MIB), "small": (MIB, 3 * MIB + 5)}
    for name, (object_size, _) in layouts.items():
        create_directory(client, f"/{name}", f"stripe_unit={object_size} object_size={object_size}")
    client.write_file("/flushed-empty")
    flush_changes(cluster, client)
    for name, (_, size) in layouts.items():
        client.write_file(f"/{name}/file", random.Random(0).randbytes(size))
    client.setxattr("/flushed-empty", "ceph.file.layout.object_size", b"%d" % (8 * MIB), 0)
    client.write_file("/flushed-empty", random.Random(1).randbytes(9 * MIB))
    client.write_file("/sparse", bytes([1]) * MIB)
    client.write_file("/sparse", b"tail", 12 * MIB)
    expected = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    inferred_paths = ["/flushed-empty", "/sparse", *(f"/{name}/file" for name in layouts)]
    tree = cluster.snapshot_tree()
    for path in inferred_paths:
        (entry,) = (tree[found] for found in find_paths(tree, expected[path].inode))
        assert (entry.size, entry.content) == (expected[path].size, expected[path].content), path
    assert {
        int(record["inode"], 16)
        for record in cluster.read_audit_log()
        if record["code"] == "object-size-inferred"
    } == {expected[path].inode for path in inferred_paths}
    assert_usable(cluster)


@pytest.mark.parametrize("name", ["symlink", "relaid", "directory"])
def test_written_backtrace_restores_as_much_as_that_of_the_mds(cluster, name):
    def read_state():
        with cluster.mount_client() as reader:
            if name == "directory":
                return reader.getxattr("/lost/directory", "ceph.dir.layout")
            entry = reader.snapshot_tree("/lost")[f"/lost/{name}"]
            return entry.file_type, entry.content

    layout = "stripe_unit=65536 stripe_count=2 object_size=131072"
    client = cluster.mount_client()
    client.make_directories("/lost")
    client.write_file("/lost/relaid")
    flush_changes(cluster, client)
    client.setxattr("/lost/relaid", "ceph.file.layout", layout.encode(), 0)
    client.write_file("/lost/relaid", random.Random(0).randbytes(MIB))
    client.symlink("the/target", "/lost/symlink")
    create_directory(client, "/lost/directory", layout)
    expected = read_state()
    tree = stop_unflushed(cluster, client)
    cluster.recover_filesystem()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/lost"].inode)

    cluster.recover_filesystem()

    assert read_state() == expected
