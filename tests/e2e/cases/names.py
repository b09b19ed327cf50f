"""Unusual names and depths, and the attributes that only an inode holds."""

import os
import struct

from cases import Expectation, flush_changes, register_case, stop_flushed, stop_unflushed, take_entries
from harness import damage, objects

NAMES = ["n" * 255, os.fsdecode(b"not-utf8-\xff\xfe"), "line\nbreak", "name_head", "name_1f", "_", " "]
# user::rw- user:1234:r-- group::r-- mask::r-- other::---
ACL = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, 1234, 4, 4, -1, 16, 4, -1, 32, 0, -1)
VIRTUAL_XATTRS = {
    "ceph.quota.max_bytes": b"1000000000",
    "ceph.dir.pin": b"0",
    "ceph.dir.layout.stripe_unit": b"1048576",
}


@register_case()
def unusual_names(cluster):
    client = cluster.mount_client()
    for name in NAMES:
        client.make_directories(f"/lost/{name}")
        client.write_file(f"/lost/{name}/{name}", b"content")
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(
        cluster, *(entry.inode for path, entry in tree.items() if entry.is_directory and path != "/")
    )
    return Expectation(tree, {"dentry-restored"}, ("/lost",))


@register_case()
def depth_of_1000(cluster):
    client = cluster.mount_client()
    client.make_directories("/d" * 1000)
    client.write_file("/d" * 1000 + "/file", b"deep")
    tree = stop_flushed(cluster, client)
    directories = {entry.inode for path, entry in tree.items() if path != "/"}
    damage.delete_objects(
        cluster, [name for name in objects.list_dirfrags(cluster) if objects.parse_inode(name) in directories]
    )
    return Expectation(tree, {"dentry-restored"}, ("/d",))


@register_case()
def attributes_move_with_their_inode(cluster):
    client = cluster.mount_client()
    client.make_directories("/source/directory")
    client.write_file("/source/file", b"content")
    client.chown("/source/file", 1001, 2002)
    client.setxattr("/source/file", "user.sample", b"\0\xff", 0)
    client.setxattr("/source/file", "system.posix_acl_access", ACL, 0)
    for name, value in VIRTUAL_XATTRS.items():
        client.setxattr("/source/directory", name, value, 0)
    flush_changes(cluster, client)
    pool, source = cluster.open_pool(cluster.metadata_pool), objects.format_object_name(
        client.get_inode("/source")
    )
    stale_entries = objects.read_omap(pool, source)
    for name in ("directory", "file"):
        client.rename(f"/source/{name}", f"/{name}")
    tree = stop_flushed(cluster, client)
    # Only the backtraces know of the renames.
    for key, value in stale_entries.items():
        damage.set_omap_value(cluster, source, key, value)
        damage.set_omap_value(cluster, objects.format_object_name(1), key, None)

    def check_attributes(reader):
        assert {name: reader.getxattr("/directory", name) for name in VIRTUAL_XATTRS} == VIRTUAL_XATTRS
        assert reader.getxattr("/file", "system.posix_acl_access") == ACL

    return Expectation(tree, {"moved"}, check_further=check_attributes)


def insert_alternate_name(value, alternate_name):
    """Returns the dentry `value` with an alternate name, which the libcephfs of Ceph 16 cannot set."""
    header, body = value[:11], value[15:]
    encoded_name = struct.pack("<I", len(alternate_name)) + alternate_name
    body = encoded_name + body[4:] if value[8:9] == b"i" else body[:-4] + encoded_name
    return header + struct.pack("<I", len(body)) + body


@register_case()
def alternate_names(cluster):
    client = cluster.mount_client()
    client.make_directories("/parent/encoded/child")
    client.write_file("/parent/encoded/file", b"content")
    client.link("/parent/encoded/file", "/parent/encoded/link")
    flush_changes(cluster, client)
    client.write_file("/parent/encoded/file", b" that grew", offset=7)
    tree = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, tree["/parent"].inode, tree["/parent/encoded/child"].inode)
    dirfrag = objects.format_object_name(tree["/parent/encoded"].inode)

    def read_entries():
        return objects.read_omap(cluster.open_pool(cluster.metadata_pool), dirfrag)

    for key, value in read_entries().items():
        damage.set_omap_value(cluster, dirfrag, key, insert_alternate_name(value, key.upper().encode()))

    def check_alternate_names(reader):
        # The MDS encodes these dentries again, from what it loaded.
        for name in ("child", "file"):
            reader.setxattr(f"/parent/encoded/{name}", "user.touched", b"1", 0)
            reader.removexattr(f"/parent/encoded/{name}", "user.touched")
        flush_changes(cluster, reader)
        kept_keys = [key for key, value in read_entries().items() if key.upper().encode() in value]
        assert kept_keys == ["child_head", "file_head", "link_head"]

    return Expectation(
        tree, {"size-grown", "name-encoding-lost"}, ("/parent/encoded",), check_further=check_alternate_names
    )


@register_case()
def invalid_names_in_damaged_input(cluster):
    client = cluster.mount_client()
    replacements = {"a": b".", "bb": b"..", "c-c": b"c/c", "d-d": b"d\0d"}
    for name in [*replacements, "empty"]:
        client.write_file(f"/{name}", name.encode())
    flush_changes(cluster, client)
    tree = stop_unflushed(cluster, client)
    lost = take_entries(tree, *(f"/{name}" for name in [*replacements, "empty"]))
    pool = cluster.open_pool(cluster.data_pool)
    for name, invalid in replacements.items():
        object_name, prefix = objects.format_object_name(lost[f"/{name}"].inode), struct.pack("<I", len(name))
        pool.set_xattr(
            object_name,
            "parent",
            pool.get_xattr(object_name, "parent").replace(prefix + name.encode(), prefix + invalid),
        )
        damage.delete_dentry(cluster, 1, name)
    root = objects.format_object_name(1)
    damage.set_omap_value(
        cluster,
        root,
        "_head",
        objects.read_omap(cluster.open_pool(cluster.metadata_pool), root)["empty_head"],
    )
    damage.delete_dentry(cluster, 1, "empty")
    damage.delete_backtrace(cluster, lost["/empty"].inode)
    damage.delete_journal(cluster, 0)
    return Expectation(tree, {"invalid-name"}, lost_found=lost)
