"""Decodes the few fields of Ceph 16's inodes and journals that the oracle needs.

cephfs-journal-tool cannot serve instead: its JSON omits the dentries of imports and of fragment operations.
"""

import stat
import struct

from harness import objects
from harness.damage import list_journal_objects

JOURNAL_OBJECT_SIZE = 4 << 20
ENTRY_SENTINEL = struct.pack("<Q", 0x3141592653589793)
HEADER_MAGIC = b"ceph fs volume v011"
EXPIRE_POSITION_OFFSET = 37
SUBTREE_MAP = 2
# Event type -> (whether a string follows the timestamp, the bytes between that and the metablob).
METABLOB_POSITIONS = {2: (0, 0), 3: (0, 0), 4: (0, 12), 6: (0, 17), 20: (1, 0), 21: (1, 23), 22: (0, 0)}


class Decoder:
    def __init__(self, data):
        self.data = data

    def read_bytes(self, length):
        result, self.data = self.data[:length], self.data[length:]
        return result

    def read_integer(self, length):
        return int.from_bytes(self.read_bytes(length), "little")

    def read_string(self):
        return self.read_bytes(self.read_integer(4)).decode(errors="surrogateescape")

    def read_envelope(self):
        return Decoder(self.read_bytes(struct.unpack("<2xI", self.read_bytes(6))[0]))


def decode_inode(inode):
    """Returns (number, mode, version) of an inode_t."""
    number, mode = struct.unpack("<Q12xI21x", inode.read_bytes(45))
    inode.read_envelope()  # layout
    inode.read_bytes(52)  # size to time_warp_seq
    for _ in range(inode.read_integer(4)):  # client_ranges
        inode.read_bytes(8)
        inode.read_envelope()
    for _ in ("dirstat", "rstat", "accounted_rstat"):
        inode.read_envelope()
    return number, mode, inode.read_integer(8)


def decode_full_bit(bit):
    """Returns (inode number, inode version, whether it is dirty)."""
    number, mode, version = decode_inode(bit.read_envelope())
    for _ in range(2 * bit.read_integer(4)):  # xattrs
        bit.read_string()
    if stat.S_ISDIR(mode):
        bit.read_bytes(8 * bit.read_integer(4))  # fragtree
    if stat.S_ISDIR(mode) or stat.S_ISLNK(mode):
        bit.read_string()  # snap realm or target
    return number, version, bool(bit.read_integer(1) & 1)


def decode_bits(lump):
    bits = []
    for _ in range(lump.read_integer(4)):
        bit = lump.read_envelope()
        bits.append((bit.read_string(), bit))
        bit.read_bytes(24)  # first, last, dentry version
    return bits


def decode_lumps(metablob):
    """Yields (directory inode, [full bits, remote bits, null bits]). A bit is (name, Decoder of the rest)."""
    metablob.read_bytes(12 * metablob.read_integer(4))  # order
    for _ in range(metablob.read_integer(4)):
        (directory,) = struct.unpack("<Q4x", metablob.read_bytes(12))
        lump = metablob.read_envelope()
        lump.read_envelope()  # fnode
        lump.read_bytes(20)  # state, three counts, length
        yield directory, [decode_bits(lump) for _ in range(3)]


def decode_events(stream):
    """Yields (type, Decoder of the event) for every complete entry."""
    for entry in map(Decoder, stream.split(ENTRY_SENTINEL)[1:]):
        if entry.read_integer(4) + 8 <= len(entry.data):
            entry.read_bytes(4)
            payload = entry.read_envelope()
            yield payload.read_integer(4), payload.read_envelope()


def read_metablobs(cluster, rank):
    """Yields a Decoder for the metablob of every unexpired entry."""
    pool = cluster.open_pool(cluster.metadata_pool)
    header_name, *names = list_journal_objects(cluster, rank)
    header = objects.read_object(pool, header_name)
    stream = b"".join(objects.read_object(pool, name) for name in names)
    if HEADER_MAGIC in header:
        expire_position = struct.unpack_from("<Q", header, EXPIRE_POSITION_OFFSET)[0]
    else:
        # Each subtree map ends with the expire position of its time and a sequence number.
        subtree_maps = [
            event.data for event_type, event in decode_events(stream) if event_type == SUBTREE_MAP
        ]
        expire_position = max(struct.unpack("<Q8x", data[-16:])[0] for data in subtree_maps)
    stream_position = int(names[0][-8:], 16) * JOURNAL_OBJECT_SIZE
    for event_type, event in decode_events(stream[max(0, expire_position - stream_position) :]):
        if event_type in METABLOB_POSITIONS:
            has_string, skipped_length = METABLOB_POSITIONS[event_type]
            event.read_bytes(8)
            if has_string:
                event.read_string()
            event.read_bytes(skipped_length)
            yield event.read_envelope()
