"""File times through libcephfs itself. python3-cephfs 16 reads whole seconds, and sets wrong values."""

import ctypes
import functools
import os
import struct

# The ctime, mtime and btime of a struct ceph_statx.
STATX_TIMES = struct.Struct("<80x6q8x")
STATX_ALL_FIELDS = 0x1FFF
AT_SYMLINK_NOFOLLOW = 0x100


def call_libcephfs(filesystem, function_name, path, *arguments):
    # The last field of a cephfs.LibCephFS object is its ceph_mount_info pointer.
    mount = filesystem._mount
    mount_pointer = ctypes.c_void_p.from_address(id(mount) + type(mount).__basicsize__ - 8)
    if code := load_libcephfs()[function_name](mount_pointer, os.fsencode(path), *arguments):
        raise OSError(-code, f"{function_name}({path!r}): {os.strerror(-code)}")


@functools.cache
def load_libcephfs():
    return ctypes.CDLL("libcephfs.so.2")


def read_times(filesystem, path):
    """Returns ctime, mtime and btime in nanoseconds."""
    buffer = ctypes.create_string_buffer(STATX_TIMES.size)
    call_libcephfs(filesystem, "ceph_statx", path, buffer, STATX_ALL_FIELDS, AT_SYMLINK_NOFOLLOW)
    values = STATX_TIMES.unpack(buffer)
    return [seconds * 10**9 + nanoseconds for seconds, nanoseconds in zip(values[::2], values[1::2])]


def set_times(filesystem, path, seconds):
    """Sets atime and mtime."""
    call_libcephfs(filesystem, "ceph_utimes", path, struct.pack("<4q", seconds, 0, seconds, 0))
