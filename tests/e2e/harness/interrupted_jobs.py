"""A filesystem whose repair moves inodes between directories, and ways to leave that repair half done."""

import ctypes
import dataclasses

import rados

from harness import damage, faults, objects
from harness.golden import STATE_POOL
from harness.mount import Mount, read_entry
from harness.tree import ALL_FIELDS

MOVED_NAMES = ("file", "symlink", "directory")


def create_files(client):
    for directory in ("/source/directory", "/target", "/healthy/empty"):
        client.make_directories(directory)
    for path in ("/source/file", "/source/directory/nested", "/healthy/removed", "/healthy/first"):
        client.write_file(path, path.encode())
        client.chown(path, 1001, 2002)
        client.setxattr(path, "user.sample", b"\0\xff", 0)
    client.chown("/source/directory", 1001, 2002)
    client.chmod("/healthy", 0o777)
    client.symlink("file", "/source/symlink")
    client.link("/healthy/first", "/healthy/second")


def create_lost_renames(cluster, fail_filesystem):
    """Returns the tree. Only backtraces record the moves to /target. The journal unlinks /healthy/reused."""
    with cluster.mount_client() as client:
        create_files(client)
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    with cluster.mount_client() as client:
        source, target = (
            objects.format_object_name(client.get_inode(path)) for path in ("/source", "/target")
        )
        stale_entries = objects.read_omap(pool, source)
        for name in MOVED_NAMES:
            client.rename(f"/source/{name}", f"/target/{name}")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        for _ in range(10):
            client.symlink("nothing", "/healthy/reused")
            client.unlink("/healthy/reused")
        tree = client.snapshot_tree()
    fail_filesystem(cluster)
    for key, value in stale_entries.items():
        damage.set_omap_value(cluster, source, key, value)
        damage.set_omap_value(cluster, target, key, None)
    return tree


def publish_all_but_directory(cluster, inode):
    """Another program touches the dirfrag of `inode` just before the publisher's writes, which stops them."""
    command = faults.start_until_logged(cluster, faults.WRITE_LOG_LINE, "publish", "--yes")
    cluster.open_pool(cluster.metadata_pool).set_xattr(objects.format_object_name(inode), "outside", b"write")
    assert "modified by another program" in faults.resume_until_exit(command, faults.EXIT_FAILURE)


def publish_source(cluster, tree):
    """Of the two ends of the moves, only /source is written."""
    publish_all_but_directory(cluster, tree["/target"].inode)
    pool = cluster.open_pool(cluster.metadata_pool)
    for path in ("/source", "/target"):
        assert not objects.read_omap(pool, objects.format_object_name(tree[path].inode))


def encode_write_intent(path):
    """Returns the stored value of a write intent that covers only the subtree `path`."""
    body = b"p" + 2 * (bytes([len(path)]) + path.encode())
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.restype = ctypes.c_uint64
    return compute_hash(body, ctypes.c_size_t(len(body))).to_bytes(8, "big") + body


def commit_source_alone(cluster, tree, state_pool=STATE_POOL):
    """Leaves the state after `publish --subtree /source` of 0.3.0, which did not write /target.

    /source is committed, and /target has its prior bytes and no write intent. A copy keeps the
    object's version and mtime, so the restoration does not count as another program's write.
    """
    target, metadata_pool = objects.format_object_name(tree["/target"].inode), cluster.metadata_pool
    cluster.run_tool("rados", "--pool", metadata_pool, "cp", target, "--target-pool", state_pool)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/source", "--state-pool", state_pool)
    cluster.run_tool("rados", "--pool", state_pool, "cp", target, "--target-pool", metadata_pool)
    cluster.open_pool(state_pool).remove_object(target)
    for path in ("/source", "/target"):
        name = objects.format_object_name(tree[path].inode)
        assert "file_head" not in objects.read_omap(cluster.open_pool(metadata_pool), name)

    namespace = cluster.query_nsrebuild("status", "--state-pool", state_pool)["rados_namespace"]
    job_pool = cluster.open_pool(state_pool, namespace)
    (key,) = (key for key in objects.read_omap(job_pool, "recovery_control") if key.startswith("intent/"))
    with rados.WriteOpCtx() as operation:
        job_pool.set_omap(operation, (key,), (encode_write_intent("/source"),))
        job_pool.operate_write_op(operation, "recovery_control")


def write_through_mount(cluster, tree):
    """Applies the same changes to `tree`. The mount is killed afterwards."""
    with Mount(cluster, "--read-write") as mount:
        (mount / "healthy/reused").write_bytes(b"new content")
        (mount / "healthy/removed").unlink()
        (mount / "healthy/first").unlink()
        (mount / "healthy/empty").rmdir()
        for name in ("removed", "first", "empty"):
            del tree[f"/healthy/{name}"]
        for path in ("/healthy/reused", "/healthy/second"):
            tree[path] = read_entry(mount / path)
    assert (tree["/healthy/second"].uid, tree["/healthy/second"].nlink) == (1001, 1)


def assert_restricted_to_root(cluster, path, expected):
    """Only the owner and mode of the file `expected` are lost, and the finding at `path` has them."""
    restricted = dataclasses.replace(expected, uid=0, gid=0, mode=0o600)
    assert cluster.snapshot_tree()[path] == restricted
    (finding,) = (
        record
        for record in cluster.read_audit_log()
        if (record["code"], record.get("path")) == ("attributes-lost", path)
    )
    assert finding["likely_ownership"] == f"{expected.uid}:{expected.gid} {expected.mode:04o}"


def describe_tree(tree):
    """Returns the tree in a form that JSON can hold."""
    return {
        path: {field: repr(getattr(entry, field)) for field in ALL_FIELDS} for path, entry in tree.items()
    }
