"""File times from libcephfs itself, since python3-cephfs rounds them to seconds."""

import ctypes
import os
import struct

LIBCEPHFS = ctypes.CDLL("libcephfs.so.2")
# The ctime, mtime and btime of a struct ceph_statx.
STATX_TIMES = struct.Struct("<80x6q8x")
STATX_ALL_FIELDS = 0x1FFF
AT_SYMLINK_NOFOLLOW = 0x100


def read_times(filesystem, path):
    """Returns ctime, mtime and btime in nanoseconds."""
    # The last field of a cephfs.LibCephFS object is its ceph_mount_info pointer.
    mount = filesystem._mount
    mount_pointer = ctypes.c_void_p.from_address(id(mount) + type(mount).__basicsize__ - 8)
    buffer = ctypes.create_string_buffer(STATX_TIMES.size)
    code = LIBCEPHFS.ceph_statx(
        mount_pointer, os.fsencode(path), buffer, STATX_ALL_FIELDS, AT_SYMLINK_NOFOLLOW
    )
    if code:
        raise OSError(-code, f"ceph_statx({path!r}): {os.strerror(-code)}")
    values = STATX_TIMES.unpack(buffer)
    return [seconds * 10**9 + nanoseconds for seconds, nanoseconds in zip(values[::2], values[1::2])]
