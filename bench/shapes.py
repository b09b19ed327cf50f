"""Skewed filesystems: how to create each at a given size, and how to check its repaired objects."""

import dataclasses
import json
from collections.abc import Callable, Iterable
from typing import Any

import rados
from harness import damage
from harness.cluster import Cluster
from harness.objects import format_object_name, list_dirfrags, read_omap

TIMEOUT = 7200
ENTRIES_PER_DIRECTORY = 5000  # Below the size at which an MDS splits a dirfrag.
# An MDS fills each object up to the default osd_deep_scrub_large_omap_object_key_threshold.
KEYS_PER_TABLE_OBJECT, ANCHOR_BYTES = 200_000, 60
KEYS_PER_WRITE, WRITES_IN_FLIGHT = 20_000, 256
FIRST_UNUSED_INODE = 0x10001000000
# The MDS keeps every event in its journal.
CLUSTER_CONF = {"mds_log_max_segments": 1_000_000, "mds_cache_memory_limit": 4 << 30}


@dataclasses.dataclass(frozen=True)
class Shape:
    size: int  # The larger of the two default sizes.
    create: Callable[[Cluster, int], str]  # Leaves the filesystem failed, and returns a target for `explain`.
    check: Callable[[Cluster, int], None]


def write_omap(cluster: Cluster, object_name: str, entries: dict[str, bytes]) -> None:
    pool, keys = cluster.open_pool(cluster.metadata_pool), list(entries)
    for first in range(0, len(keys), KEYS_PER_WRITE):
        batch = tuple(keys[first : first + KEYS_PER_WRITE])
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, batch, tuple(entries[key] for key in batch))
            pool.operate_write_op(operation, object_name)


def list_dentry_keys(cluster: Cluster, prefix: str) -> list[str]:
    pool = cluster.open_pool(cluster.metadata_pool)
    return sorted(
        key for name in list_dirfrags(cluster) for key in read_omap(pool, name) if key.startswith(prefix)
    )


def format_head_keys(names: Iterable[str]) -> list[str]:
    return sorted(f"{name}_head" for name in names)


def format_entry_name(index: int) -> str:
    return f"entry{index}"


def format_directory_path(index: int) -> str:
    return f"/tree/{index // ENTRIES_PER_DIRECTORY}"


def format_entry_path(index: int) -> str:
    return f"{format_directory_path(index)}/{format_entry_name(index)}"


def create_directories(filesystem: Any, entry_count: int) -> None:
    for index in range(0, entry_count, ENTRIES_PER_DIRECTORY):
        filesystem.make_directories(format_directory_path(index))


def create_entries(filesystem: Any, entry_count: int, method: str) -> None:
    """`method` is "link" or "symlink"."""
    create_directories(filesystem, entry_count)
    filesystem.write_file("/target", b"data")
    for index in range(entry_count):
        getattr(filesystem, method)("/target", format_entry_path(index))
    filesystem.sync_fs()


def remove_entries(filesystem: Any, entry_count: int) -> None:
    for index in range(entry_count):
        filesystem.unlink(format_entry_path(index))
    filesystem.sync_fs()


def check_entries(cluster: Cluster, entry_count: int) -> None:
    assert list_dentry_keys(cluster, "entry") == format_head_keys(map(format_entry_name, range(entry_count)))


def create_rebuilt_directory(cluster: Cluster, entry_count: int) -> str:
    options = ("--files", entry_count * 7 // 5, "--objects-per-file", 1, "--largest-directory", entry_count)
    cluster.run_lab("generate", *options, "--lose-metadata-pool", timeout=TIMEOUT)
    return "/scratch_0"


def check_rebuilt_directory(cluster: Cluster, entry_count: int) -> None:
    result = json.loads(cluster.run_lab("check", "--format", "json", timeout=TIMEOUT).stdout)
    assert result["files"] > entry_count, result


def create_hard_links(cluster: Cluster, link_count: int) -> str:
    """Copies one remote dentry, which is faster than an MDS. So the repair must correct nlink."""
    with cluster.mount_client() as client:
        client.call_function(create_directories, link_count)
        client.write_file("/target", b"data")
        client.link("/target", "/link")
        first_indexes = range(0, link_count, ENTRIES_PER_DIRECTORY)
        directories = {first: client.get_inode(format_directory_path(first)) for first in first_indexes}
    cluster.fail_flushed_filesystem()
    dentry = read_omap(cluster.open_pool(cluster.metadata_pool), format_object_name(1))["link_head"]
    for first, inode in directories.items():
        names = map(format_entry_name, range(first, min(first + ENTRIES_PER_DIRECTORY, link_count)))
        write_omap(cluster, format_object_name(inode), dict.fromkeys(format_head_keys(names), dentry))
    return "/target"


def create_removed_links(cluster: Cluster, link_count: int) -> str:
    """A snapshot has the links, and the journal that has their removal is damaged."""
    client = cluster.mount_client()
    client.timeout = TIMEOUT
    client.call_function(create_entries, link_count, "link")
    cluster.flush_journals()
    client.mkdir("/tree/.snap/daily", 0o755)
    client.call_function(remove_entries, link_count)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, damage.list_journal_objects(cluster, 0)[1:2])
    return "/target"


def check_removed_links(cluster: Cluster, link_count: int) -> None:
    """The snapshot sees each name once: by its own dentry, or by a head dentry whose removal is lost."""
    keys = list_dentry_keys(cluster, "entry")
    assert sorted(key.rpartition("_")[0] for key in keys) == sorted(map(format_entry_name, range(link_count)))


def create_open_file_table(cluster: Cluster, key_count: int) -> str:
    """A recovery removes the anchors without decoding them."""
    cluster.fail_flushed_filesystem()
    for object_index, first in enumerate(range(0, key_count, KEYS_PER_TABLE_OBJECT)):
        indexes = range(first, min(first + KEYS_PER_TABLE_OBJECT, key_count))
        anchors = {f"{FIRST_UNUSED_INODE + index:x}": b"%0*d" % (ANCHOR_BYTES, index) for index in indexes}
        write_omap(cluster, f"mds0_openfiles.{object_index:x}", anchors)
    return "/"


def check_open_file_table(cluster: Cluster, key_count: int) -> None:
    assert [name for name in cluster.list_objects(cluster.metadata_pool) if "openfiles" in name] == []


def create_long_journal(cluster: Cluster, event_count: int) -> str:
    client = cluster.mount_client()
    client.timeout = TIMEOUT
    client.call_function(create_entries, event_count, "symlink")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return format_entry_path(event_count - 1)


def create_lost_inodes(cluster: Cluster, inode_count: int) -> str:
    """Each has one object and no backtrace."""
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)
    for first in range(0, inode_count, WRITES_IN_FLIGHT):
        indexes = range(first, min(first + WRITES_IN_FLIGHT, inode_count))
        for write in [
            pool.aio_write_full(format_object_name(FIRST_UNUSED_INODE + index), b"x") for index in indexes
        ]:
            write.wait_for_complete()
            assert write.get_return_value() == 0
    return hex(FIRST_UNUSED_INODE)


def check_lost_inodes(cluster: Cluster, inode_count: int) -> None:
    names = (f"{FIRST_UNUSED_INODE + index:x}" for index in range(inode_count))
    keys = format_head_keys(names)
    assert [key for key in list_dentry_keys(cluster, "1") if keys[0] <= key <= keys[-1]] == keys


SHAPES = {
    "rebuilt-directory": Shape(700_000, create_rebuilt_directory, check_rebuilt_directory),
    "hard-links": Shape(1_000_000, create_hard_links, check_entries),
    "removed-links": Shape(60_000, create_removed_links, check_removed_links),
    "open-file-table": Shape(24 * KEYS_PER_TABLE_OBJECT, create_open_file_table, check_open_file_table),
    "long-journal": Shape(200_000, create_long_journal, check_entries),
    "lost-inodes": Shape(1_000_000, create_lost_inodes, check_lost_inodes),
}
