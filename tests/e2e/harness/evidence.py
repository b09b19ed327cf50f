"""An oracle for where the evidence puts each inode. It shares no code with nsrebuild.

It supports filesystems with one data pool, the default layout and no snapshots.
"""

import collections
import hashlib
import posixpath
import stat

from harness import decoding, objects
from harness.decoding import Decoder
from harness.tree import LOST_AND_FOUND, assert_no_problems, is_within

OBJECT_SIZE = 4 << 20
STRAY_DIRECTORIES = range(0x600, 0x1000)


def compute_content_digest(data):
    """Ignores trailing zeros: a hole at the end of a file leaves no trace in its objects."""
    return hashlib.sha256(data.rstrip(b"\0")).hexdigest()


def read_content_digests(filesystem):
    """Runs in a client. Returns the digest of every regular file, by inode."""
    return {
        status.st_ino: compute_content_digest(filesystem.read_file(path))
        for path, status in filesystem.walk_tree()
        if stat.S_ISREG(status.st_mode)
    }


class Evidence:
    """A location is (parent inode, name)."""

    def __init__(self):
        self.versions = collections.defaultdict(dict)  # Inode -> location -> highest version.
        # Location -> inodes that claim it. None is a null dentry.
        self.occupants = collections.defaultdict(set)
        self.linked_inodes = set()  # The targets of remote dentries.
        self.existing_inodes = set()  # The inodes that have an entry, data or a backtrace.
        self.named_inodes = set()  # The inodes of stored dentries and dirty journal entries.
        self.content_digests = {}  # Of the data objects, by inode.

    def add_journal(self, cluster, rank):
        for metablob in decoding.read_metablobs(cluster, rank):
            for parent, (full_bits, remote_bits, null_bits) in decoding.decode_lumps(metablob):
                for name, bit in full_bits:
                    inode, version, is_dirty = decoding.decode_full_bit(bit)
                    self._add_claim(inode, (parent, name), version)
                    if is_dirty:
                        self.named_inodes.add(inode)
                for name, bit in remote_bits:
                    self._add_remote_link(bit.read_integer(8), (parent, name))
                for name, _ in null_bits:
                    self.occupants[parent, name].add(None)

    def add_objects(self, cluster):
        pool = cluster.open_pool(cluster.metadata_pool)
        for name in objects.list_dirfrags(cluster):
            self._add_backtrace(objects.read_backtrace_bytes(pool, name))
            for key, value in objects.read_omap(pool, name).items():
                self.existing_inodes.add(objects.parse_inode(name))
                self._add_dentry((objects.parse_inode(name), key.removesuffix("_head")), Decoder(value[8:]))
        pool = cluster.open_pool(cluster.data_pool)
        contents = collections.defaultdict(bytes)
        for name in cluster.list_objects(cluster.data_pool):
            self._add_backtrace(objects.read_backtrace_bytes(pool, name))
            inode, offset = objects.parse_inode(name), int(name[-8:], 16) * OBJECT_SIZE
            if data := objects.read_object(pool, name):
                self.existing_inodes.add(inode)
            contents[inode] = contents[inode].ljust(offset, b"\0") + data
        self.content_digests = {inode: compute_content_digest(data) for inode, data in contents.items()}

    def get_newest_locations(self, inode):
        versions = self.versions.get(inode, {})
        return {location for location, version in versions.items() if version == max(versions.values())}

    def is_deleted(self, inode):
        return any(parent in STRAY_DIRECTORIES for parent, _ in self.get_newest_locations(inode))

    def is_on_cycle(self, inode):
        ancestors, frontier = set(), {inode}
        while frontier:
            frontier = {
                parent for child in frontier for parent, _ in self.get_newest_locations(child)
            } - ancestors
            ancestors |= frontier
        return inode in ancestors

    def can_place(self, inode):
        """Returns whether no decision rule lets the inode go to lost+found, given that it was not deleted."""
        locations = self.get_newest_locations(inode)
        is_uncontested = all(self.occupants[location] == {inode} for location in locations)
        return (
            bool(locations) and is_uncontested and not self.is_deleted(inode) and not self.is_on_cycle(inode)
        )

    def _add_claim(self, inode, location, version):
        self.versions[inode][location] = max(version, self.versions[inode].get(location, 0))
        self.occupants[location].add(inode)

    def _add_remote_link(self, inode, location):
        self.linked_inodes.add(inode)
        self.occupants[location].add(inode)

    def _add_backtrace(self, data):
        if data is None:
            return
        backtrace = Decoder(data).read_envelope()
        inode = backtrace.read_integer(8)
        self.existing_inodes.add(inode)
        for _ in range(backtrace.read_integer(4)):
            entry = backtrace.read_envelope()
            parent = entry.read_integer(8)
            self._add_claim(inode, (parent, entry.read_string()), entry.read_integer(8))
            inode = parent

    def _add_dentry(self, location, dentry):
        marker = dentry.read_bytes(1)
        if marker == b"l":
            self._add_remote_link(dentry.read_envelope().read_integer(8), location)
        elif marker == b"i":
            body = dentry.read_envelope()
            body.read_string()
            inode, _, version = decoding.decode_inode(body.read_envelope().read_envelope())
            self.named_inodes.add(inode)
            self._add_claim(inode, location, version)


def list_placement_problems(evidence, tree, live_inodes):
    """`live_inodes` are the inodes that existed when the filesystem crashed."""
    paths_by_inode = collections.defaultdict(list)
    for path, entry in tree.items():
        paths_by_inode[entry.inode].append(path)
    required_inodes = {inode for inode in evidence.existing_inodes if inode >= objects.FIRST_USER_INODE}
    required_inodes |= {inode for inode in live_inodes & evidence.named_inodes if evidence.can_place(inode)}
    problems = [f"{inode:x} is unreachable" for inode in required_inodes - paths_by_inode.keys()]
    for inode, paths in paths_by_inode.items():
        newest = evidence.get_newest_locations(inode)
        actual = {(tree[posixpath.dirname(path)].inode, posixpath.basename(path)) for path in paths}
        if not newest or actual & newest:
            continue
        is_lost = any(is_within(path, LOST_AND_FOUND) for path in paths)
        if (inode in live_inodes and evidence.can_place(inode)) or not (
            is_lost or inode in evidence.linked_inodes
        ):
            claims = {
                f"{parent:x}/{name}": version for (parent, name), version in evidence.versions[inode].items()
            }
            problems.append(f"{inode:x} is at {paths}; its claims are {claims}")
    return sorted(problems)


def assert_tree_follows_evidence(evidence, tree, live_inodes):
    assert_no_problems(list_placement_problems(evidence, tree, live_inodes), "misplaced inodes")
