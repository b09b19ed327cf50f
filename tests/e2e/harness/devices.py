"""Damage below an OSD: flipped bits in its file `block`."""

import errno
import os

from harness.pgs import query_pg, stop_osd, wait_until_peered
from harness.process import wait_until

# Ceph 18 compresses its tables by default, so flip_bit_in_value would not find a value in them.
UNCOMPRESSED_CONF = {"bluestore_rocksdb_options_annex": "compression=kNoCompression"}


def get_device_path(cluster, osd):
    return cluster.directory / f"osd.{osd}" / "block"


def read_extents(path):
    """Yields the offset and the bytes of each allocated extent of the sparse file `path`."""
    end = 0
    with open(path, "rb") as device:
        while True:
            try:
                begin = os.lseek(device.fileno(), end, os.SEEK_DATA)
            except OSError as error:
                assert error.errno == errno.ENXIO
                return
            end = os.lseek(device.fileno(), begin, os.SEEK_HOLE)
            yield begin, os.pread(device.fileno(), end - begin, begin)


def flip_bits(path, offset, mask=1):
    with open(path, "r+b") as device:
        os.pwrite(device.fileno(), bytes([os.pread(device.fileno(), 1, offset)[0] ^ mask]), offset)
        os.fsync(device.fileno())


def flip_bit_in_value(cluster, osd, value):
    """Flips one bit in each occurrence of `value`, including those in released extents."""
    path, offsets = get_device_path(cluster, osd), []
    for begin, data in read_extents(path):
        index = -1
        while (index := data.find(value, index + 1)) >= 0:
            offsets.append(begin + index)
    assert offsets, f"the device of osd.{osd} does not contain the value"
    for offset in offsets:
        flip_bits(path, offset + len(value) // 2)


def compact_tables(cluster, osd):
    """Moves the WAL's entries of the stopped `osd` into tables."""
    cluster.run_tool("ceph-kvstore-tool", "bluestore-kv", cluster.directory / f"osd.{osd}", "compact")


def restart_with_flipped_bit(cluster, osd, pg_id, value):
    """Damages `value` in a table or in an object's data, unless it is None."""
    stop_osd(cluster, osd)
    compact_tables(cluster, osd)
    if value is not None:
        flip_bit_in_value(cluster, osd, value)
    cluster.start_daemons(f"osd.{osd}")
    wait_until_peered(cluster)
    wait_until(lambda: query_pg(cluster, pg_id)["state"] == "active+clean", f"PG {pg_id} is clean")


def is_osd_running(cluster, osd):
    return os.path.exists(f"/proc/{cluster.get_daemon_pid(f'osd.{osd}')}/cwd")
