"""Damage to the objects of a stopped filesystem."""

import random
import struct

import rados

from harness.objects import format_object_name, list_inode_objects, read_object


def make_garbage(length, seed=0):
    return random.Random(seed).randbytes(length)


def get_journal_inode(cluster, rank):
    pointer = read_object(cluster.open_pool(cluster.metadata_pool), format_object_name(0x400 + rank))
    return struct.unpack_from("<Q", pointer, 6)[0]


def list_journal_objects(cluster, rank):
    """Returns the header object, then the objects with entries in stream order."""
    return list_inode_objects(cluster, cluster.metadata_pool, get_journal_inode(cluster, rank))


def overwrite_object(cluster, name, offset=0, length=None, pool_name=None):
    """Overwrites a byte range, by default the whole object, with garbage. The default pool is metadata."""
    pool = cluster.open_pool(pool_name or cluster.metadata_pool)
    pool.write(name, make_garbage(pool.stat(name)[0] - offset if length is None else length), offset)


def delete_objects(cluster, names, pool_name=None):
    for name in names:
        cluster.open_pool(pool_name or cluster.metadata_pool).remove_object(name)


def overwrite_journal(cluster, rank, include_header=False):
    for name in list_journal_objects(cluster, rank)[0 if include_header else 1 :]:
        overwrite_object(cluster, name)


def delete_journal(cluster, rank):
    delete_objects(cluster, list_journal_objects(cluster, rank))


def delete_dirfrags(cluster, *directory_inodes):
    """Deletes every object of each directory, and with them its backtrace."""
    for inode in directory_inodes:
        names = list_inode_objects(cluster, cluster.metadata_pool, inode)
        assert names, f"directory {inode:x} has no object; flush the journals first"
        delete_objects(cluster, names)


def set_omap_value(cluster, object_name, key, value):
    """Sets a key of a metadata object, or removes it if `value` is None."""
    pool = cluster.open_pool(cluster.metadata_pool)
    with rados.WriteOpCtx() as operation:
        if value is None:
            pool.remove_omap_keys(operation, (key,))
        else:
            pool.set_omap(operation, (key,), (value,))
        pool.operate_write_op(operation, object_name)


def delete_dentry(cluster, directory_inode, name, frag=0):
    set_omap_value(cluster, format_object_name(directory_inode, frag), f"{name}_head", None)


def corrupt_dentry(cluster, directory_inode, name, frag=0):
    set_omap_value(cluster, format_object_name(directory_inode, frag), f"{name}_head", make_garbage(64))


def corrupt_fnode(cluster, directory_inode, frag=0):
    # python3-rados cannot write an omap header.
    cluster.run_tool(
        "rados",
        "--pool",
        cluster.metadata_pool,
        "setomapheader",
        format_object_name(directory_inode, frag),
        "this is not an fnode",
    )


def delete_backtrace(cluster, inode, pool_name=None):
    """The default pool is the first data pool."""
    cluster.open_pool(pool_name or cluster.data_pool).rm_xattr(format_object_name(inode), "parent")


def corrupt_backtrace(cluster, inode, pool_name=None):
    cluster.open_pool(pool_name or cluster.data_pool).set_xattr(
        format_object_name(inode), "parent", make_garbage(40)
    )
