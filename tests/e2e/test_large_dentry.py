"""A recovery rewrites and restores a dentry of nearly osd_max_write_size.

Subvolume snapshots leave one old inode each in the dentry of /volumes, whose statistics change with any
repair below it.
"""

import struct

from harness import damage, objects

DENTRY_BYTES = 85 << 20
INODE_OFFSET = 25  # In a primary dentry without an alternate name.
LAST_SNAP_OFFSET = 14  # In the snap table.


def encode_envelope(version, compat_version, payload):
    return struct.pack("<BBI", version, compat_version, len(payload)) + payload


def read_volumes_dentry(cluster):
    return objects.read_omap(cluster.open_pool(cluster.metadata_pool), "1.00000000")["volumes_head"]


def add_old_inodes(cluster):
    """Gives /volumes one old inode per removed snapshot, DENTRY_BYTES in all."""
    store = read_volumes_dentry(cluster)[INODE_OFFSET:]
    inode = store[: 6 + struct.unpack_from("<I", store, 2)[0]]
    # The store ends with the count of old inodes, oldest_snap and damage_flags.
    assert struct.unpack("<I12x", store[-16:]) == (0,)
    snap_ids = range(2, 2 + DENTRY_BYTES // (len(inode) + 26))
    old_inodes = b"".join(
        struct.pack("<Q", snap_id) + encode_envelope(2, 2, struct.pack("<Q", snap_id) + inode + bytes(4))
        for snap_id in snap_ids
    )
    store = store[:-16] + struct.pack("<I", len(snap_ids)) + old_inodes + store[-12:]
    body = encode_envelope(2, 1, bytes(4) + encode_envelope(6, 4, store))
    last_snap = struct.pack("<Q", snap_ids.stop)
    damage.set_omap_value(cluster, "1.00000000", "volumes_head", last_snap + b"i" + body)
    cluster.open_pool(cluster.metadata_pool).write("mds_snaptable", last_snap, LAST_SNAP_OFFSET)


def test_directory_with_many_old_inodes(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/volumes/group")
        client.write_file("/volumes/group/file", b"content")
        client.symlink("file", "/volumes/group/link")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    add_old_inodes(cluster)
    damage.delete_dirfrags(cluster, expected["/volumes/group"].inode)
    stored_dentry = read_volumes_dentry(cluster)

    cluster.recover_filesystem("--keep-offline")
    is_rewritten = read_volumes_dentry(cluster) != stored_dentry
    cluster.run_nsrebuild("undo", "--yes")
    is_restored = read_volumes_dentry(cluster) == stored_dentry
    assert is_rewritten and is_restored

    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/volumes/group/file"].content == b"content"
