"""The bytes of a filesystem's pools, as dump-pools prints them, and the tree and claims that they encode.

A location is (parent inode, name). Nothing here uses nsrebuild's code or output.
"""

import collections
import dataclasses
import functools
import json
import os
import stat
import struct

from harness import decoding
from harness.cluster import Cluster
from harness.decoding import Decoder
from harness.objects import FIRST_USER_INODE, is_directory_inode, parse_inode

ROOT_INODE = 1
JOURNAL_INODES = range(0x200, 0x400)
METADATA_PREFIX = f"{Cluster.metadata_pool}//"
DATA_PREFIX = f"{Cluster.data_pool}/"


@dataclasses.dataclass(frozen=True)
class StoredObject:
    mtime: str
    data: bytes
    xattrs: dict
    header: bytes
    omap: dict

    @property
    def is_empty(self):
        return not (self.data or self.xattrs or self.header or self.omap)


@dataclasses.dataclass(frozen=True)
class Dentry:
    """A primary head dentry. `object_key` is its dirfrag."""

    object_key: str
    location: tuple
    inode: int
    mode: int
    uid: int
    gid: int
    size: int
    mtime: int
    version: int


def parse_object(text):
    def parse_map(values):
        return {os.fsdecode(bytes.fromhex(key)): bytes.fromhex(value) for key, value in values.items()}

    fields = json.loads(text)
    data, header = bytes.fromhex(fields["data"]), bytes.fromhex(fields["header"])
    return StoredObject(fields["mtime"], data, parse_map(fields["xattrs"]), header, parse_map(fields["omap"]))


def get_object_inode(key):
    return parse_inode(key.rpartition("/")[2])


def is_dirfrag(key):
    return key.startswith(METADATA_PREFIX) and is_directory_inode(get_object_inode(key))


def decode_dentry(object_key, omap_key, value):
    """Returns None unless `value` is a complete primary dentry."""
    if len(value) < 15 or value[8:9] != b"i" or struct.unpack_from("<I", value, 11)[0] != len(value) - 15:
        return None
    body = Decoder(value[9:]).read_envelope()
    body.read_string()
    copy = decoding.decode_inode(body.read_envelope().read_envelope())
    location = get_object_inode(object_key), omap_key.removesuffix("_head")
    attributes = copy.file_type | copy.mode, copy.uid, copy.gid, copy.size, copy.mtime
    return Dentry(object_key, location, copy.inode, *attributes, copy.version)


def decode_backtrace(data):
    """Yields (inode, location, version) for each entry."""
    backtrace = Decoder(data).read_envelope()
    inode = backtrace.read_integer(8)
    for _ in range(backtrace.read_integer(4)):
        entry = backtrace.read_envelope()
        parent = entry.read_integer(8)
        yield inode, (parent, entry.read_string()), entry.read_integer(8)
        inode = parent


def decode_journal(data):
    """Yields (inode, location, version) for each full bit. A generated journal has no expired entry."""
    for event_type, event in decoding.decode_events(data):
        if event_type not in decoding.METABLOB_POSITIONS:
            continue
        has_string, skipped_length = decoding.METABLOB_POSITIONS[event_type]
        event.read_bytes(8)
        if has_string:
            event.read_string()
        event.read_bytes(skipped_length)
        for dentry in decoding.decode_metablob(event.read_envelope(), "journal"):
            if dentry.copies and dentry.location[0]:
                yield dentry.inode, dentry.location, dentry.copies[0].version


class Snapshot:
    """`objects` maps POOL/NAMESPACE/NAME to StoredObject, and must not change."""

    def __init__(self, objects):
        self.objects = objects

    def apply_changes(self, changes):
        """Returns a new Snapshot. In `changes`, None removes an object."""
        return Snapshot({key: value for key, value in {**self.objects, **changes}.items() if value})

    @functools.cached_property
    def dentries(self):
        decoded = (
            decode_dentry(key, omap_key, value)
            for key, stored in sorted(self.objects.items())
            if is_dirfrag(key)
            for omap_key, value in stored.omap.items()
        )
        return [dentry for dentry in decoded if dentry and dentry.inode >= FIRST_USER_INODE]

    @functools.cached_property
    def dentries_by_inode(self):
        result = {}
        for dentry in self.dentries:
            result.setdefault(dentry.inode, []).append(dentry)
        return result

    @functools.cached_property
    def directories(self):
        """Maps the inode of each directory that has a dirfrag to {name: Dentry}."""
        result = {get_object_inode(key): {} for key in self.objects if is_dirfrag(key)}
        for dentry in self.dentries:
            result[dentry.location[0]][dentry.location[1]] = dentry
        return result

    @functools.cached_property
    def tree(self):
        """Maps each path that is reachable from the root to its Dentry. A cycle is followed once."""
        result = {}
        pending = [("", (ROOT_INODE,))]
        for path, ancestors in pending:
            for name, dentry in self.directories.get(ancestors[-1], {}).items():
                result[f"{path}/{name}"] = dentry
                if stat.S_ISDIR(dentry.mode) and dentry.inode not in ancestors:
                    pending.append((f"{path}/{name}", (*ancestors, dentry.inode)))
        return result

    @functools.cached_property
    def paths(self):
        """Maps each reachable inode to one of its paths."""
        return {ROOT_INODE: "/", **{dentry.inode: path for path, dentry in self.tree.items()}}

    @functools.cached_property
    def directory_paths(self):
        """Maps each path of a directory to its inode."""
        paths = {path: dentry.inode for path, dentry in self.tree.items() if stat.S_ISDIR(dentry.mode)}
        return {"/": ROOT_INODE, **paths}

    @functools.cached_property
    def journal_claims(self):
        journals = collections.defaultdict(bytes)
        for key, stored in sorted(self.objects.items()):
            if key.startswith(METADATA_PREFIX) and get_object_inode(key) in JOURNAL_INODES:
                journals[get_object_inode(key)] += stored.data
        return [claim for data in journals.values() for claim in decode_journal(data)]

    @functools.cached_property
    def claims(self):
        """Maps each inode to {location: highest version}, from dentries, journals and backtraces."""
        claims = [(dentry.inode, dentry.location, dentry.version) for dentry in self.dentries]
        claims += self.journal_claims
        for stored in self.objects.values():
            if "parent" in stored.xattrs:
                claims.extend(decode_backtrace(stored.xattrs["parent"]))
        result = collections.defaultdict(dict)
        for inode, location, version in claims:
            result[inode][location] = max(version, result[inode].get(location, 0))
        return dict(result)

    @functools.cached_property
    def inodes_with_attributes(self):
        return self.dentries_by_inode.keys() | {claim[0] for claim in self.journal_claims}

    def find_dentry(self, inode):
        """Returns None for the root, and for an inode that is unreachable."""
        return self.tree.get(self.paths.get(inode))

    def find_largest_directory(self):
        return max(self.directories, key=lambda inode: len(self.directories[inode]))

    def get_locations(self, inode):
        return {dentry.location for dentry in self.dentries_by_inode.get(inode, [])}

    def get_newest_locations(self, inode):
        versions = self.claims.get(inode, {})
        return {location for location, version in versions.items() if version == max(versions.values())}

    def list_ancestors(self, inode):
        """Returns the reachable `inode` and the directories above it."""
        path = self.paths[inode]
        prefixes = [path[:index] for index, character in enumerate(path) if character == "/" and index]
        return [inode, *(self.tree[prefix].inode for prefix in prefixes), ROOT_INODE]
