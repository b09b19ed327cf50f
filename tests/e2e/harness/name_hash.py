"""The dirfrags that can hold a name, in a directory with the default hash."""

import struct

FRAG_HASH_BITS = 24
WORD_MASK = 0xFFFFFFFF


def hash_name(name):
    """Bob Jenkins' lookup2 with initial value 0, which Ceph calls rjenkins."""
    data = name.encode()
    full_length = len(data) // 12 * 12
    blocks = list(struct.iter_unpack("<3I", data[:full_length] + data[full_length:].ljust(12, b"\0")))
    blocks[-1] = (*blocks[-1][:2], (blocks[-1][2] << 8) + len(data))
    state = 0x9E3779B9, 0x9E3779B9, 0
    for block in blocks:
        a, b, c = ((word + addend) & WORD_MASK for word, addend in zip(state, block))
        for shifts in (13, 8, 13), (12, 16, 5), (3, 10, 15):
            a = ((a - b - c) ^ (c >> shifts[0])) & WORD_MASK
            b = ((b - c - a) ^ (a << shifts[1])) & WORD_MASK
            c = ((c - a - b) ^ (b >> shifts[2])) & WORD_MASK
        state = a, b, c
    return state[2]


def list_covering_dirfrags(object_names, name):
    """Returns those of one directory's objects whose frag contains `name`, with the narrowest frag last."""
    name_hash = hash_name(name) % (1 << FRAG_HASH_BITS)

    def is_covering(object_name):
        bit_count, value = divmod(int(object_name[-8:], 16), 1 << FRAG_HASH_BITS)
        return (name_hash ^ value) >> (FRAG_HASH_BITS - bit_count) == 0

    return sorted(filter(is_covering, object_names))
