"""Who can do what in a tree of harness.tree, by the access check of POSIX.1e."""

import posixpath
import stat
import struct

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
OWNER, NAMED_USER, OWNING_GROUP, NAMED_GROUP, MASK, OTHER = 1, 2, 4, 8, 16, 32
READ, WRITE, SEARCH = 4, 2, 1
NO_ID = 0xFFFFFFFF


def encode_acl(owner_bits, group_bits, other_bits, *named_entries):
    """Each named entry is (tag, bits, id). The mask is the union of the group class."""
    mask = group_bits
    for _, bits, _ in named_entries:
        mask |= bits
    unnamed = [(OWNER, owner_bits), (OWNING_GROUP, group_bits), (MASK, mask), (OTHER, other_bits)]
    entries = sorted([*named_entries, *((tag, bits, NO_ID) for tag, bits in unnamed)])
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def get_acl_mode(acl):
    bits = {tag: bits for tag, bits, _ in struct.iter_unpack("<HHI", acl[4:])}
    return bits[OWNER] << 6 | bits[MASK] << 3 | bits[OTHER]


def apply_mode_to_xattrs(xattrs, mode):
    """Returns `xattrs` after a chmod, which changes three entries of an ACL with a mask."""
    if not (acl := xattrs.get(ACCESS_ACL)):
        return xattrs
    new_bits = {OWNER: mode >> 6 & 7, MASK: mode >> 3 & 7, OTHER: mode & 7}
    entries = [
        struct.pack("<HHI", tag, new_bits.get(tag, bits), number)
        for tag, bits, number in struct.iter_unpack("<HHI", acl[4:])
    ]
    return xattrs | {ACCESS_ACL: acl[:4] + b"".join(entries)}


def format_acl(value):
    """Returns the entries of an ACL's xattr as setfacl accepts them."""
    kinds = {OWNER: "u", NAMED_USER: "u", OWNING_GROUP: "g", NAMED_GROUP: "g", MASK: "m", OTHER: "o"}
    return ",".join(
        f"{kinds[tag]}:{number if tag in (NAMED_USER, NAMED_GROUP) else ''}:{stat.filemode(bits)[-3:]}"
        for tag, bits, number in struct.iter_unpack("<HHI", value[4:])
    )


def is_permitted(entry, uid, gids, requested_bits):
    if uid == entry.uid:
        return (entry.mode >> 6) & requested_bits == requested_bits
    mask = (entry.mode >> 3) & 7
    acl = list(struct.iter_unpack("<HHI", entry.xattrs.get(ACCESS_ACL, b"")[4:])) or [(OWNING_GROUP, 7, 0)]
    matches = [bits for tag, bits, number in acl if tag == NAMED_USER and number == uid] or [
        bits
        for tag, bits, number in acl
        if (tag == NAMED_GROUP and number in gids) or (tag == OWNING_GROUP and entry.gid in gids)
    ]
    return any(
        bits & requested_bits == requested_bits for bits in [bits & mask for bits in matches] or [entry.mode]
    )


def list_rights(tree, uid, gids):
    """Returns (path, right) for each regular file that the account can "read", "write" or "replace"."""
    searchable, rights = set(), set()
    for path, entry in sorted(tree.items()):
        parent_path = posixpath.dirname(path)
        if path != "/" and parent_path not in searchable:
            continue
        if entry.is_directory and is_permitted(entry, uid, gids, SEARCH):
            searchable.add(path)
        if entry.file_type != stat.S_IFREG:
            continue
        parent = tree[parent_path]
        is_protected = parent.mode & stat.S_ISVTX and uid not in (parent.uid, entry.uid)
        checks = {
            "read": is_permitted(entry, uid, gids, READ),
            "write": is_permitted(entry, uid, gids, WRITE),
            "replace": is_permitted(parent, uid, gids, WRITE) and not is_protected,
        }
        rights |= {(path, right) for right, is_granted in checks.items() if is_granted}
    return rights


def list_gained_rights(actual, expected, accounts):
    """`accounts` maps a uid to its gids. Returns (uid, path, right) for the paths that are in both trees."""
    return sorted(
        (uid, path, right)
        for uid, gids in accounts.items()
        for path, right in list_rights(actual, uid, gids) - list_rights(expected, uid, gids)
        if path in expected
    )


def list_open_files(tree, owner_tree, accounts):
    """Returns the files of `tree` that the account that owns them in `owner_tree` can read."""
    return {
        path
        for uid, gids in accounts.items()
        for path, right in list_rights(tree, uid, gids)
        if right == "read" and path in owner_tree and owner_tree[path].uid == uid
    }
