"""A damaged version in a stored fnode must not cancel the entries that an intact journal has added."""

import struct

import pytest

from harness import damage
from harness.objects import format_object_name, read_object
from harness.tree import assert_trees_equal

FNODE_VERSION_OFFSET = 6
FUTURE_SECONDS = 4_000_000_000


def flip_fnode_version_bits(cluster, directory_inode, mask):
    """Only `rados import` can write an omap header that contains NUL bytes."""
    header_path, dump_path = cluster.directory / "omap-header", cluster.directory / "pool-dump"
    rados_command = ("rados", "--pool", cluster.metadata_pool)
    object_name = format_object_name(directory_inode)
    cluster.run_tool(*rados_command, "getomapheader", object_name, header_path)
    cluster.run_tool(*rados_command, "export", dump_path)
    dump = bytearray(dump_path.read_bytes())
    offset = dump.index(header_path.read_bytes(), dump.index(object_name.encode())) + FNODE_VERSION_OFFSET
    struct.pack_into("<Q", dump, offset, struct.unpack_from("<Q", dump, offset)[0] ^ mask)
    dump_path.write_bytes(dump)
    cluster.run_tool(*rados_command, "import", dump_path)


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_damaged_fnode_version_does_not_cancel_an_intact_journal(cluster, mask):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/old", b"old")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/new", b"new")
        client.symlink("new", "/project/latest")
        client.mkdir("/project/results", 0o755)
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_fnode_version_bits(cluster, expected["/project"].inode, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
@pytest.mark.parametrize("history", ["no-mtime", "future-rctime"])
def test_damaged_version_that_no_time_contradicts(cluster, history, mask):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        if history == "future-rctime":
            client.write_file("/project/old", b"old")
            client.utime("/project/old", (FUTURE_SECONDS, FUTURE_SECONDS))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/new", b"new")
        client.symlink("new", "/project/latest")
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_fnode_version_bits(cluster, expected["/project"].inode, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.parametrize("mask", [1 << 20, 0], ids=["damaged", "control"])
def test_damaged_version_of_an_empty_dirfrag_after_lost_journal_entries(cluster, mask):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.make_directories("/other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/new", b"new")
        client.symlink("new", "/project/latest")
        client.symlink("unrelated-target", "/other/link")
    expected = cluster.snapshot_tree("/project")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    name = damage.list_journal_objects(cluster, 0)[1]
    offset = read_object(cluster.open_pool(cluster.metadata_pool), name).index(b"unrelated-target")
    damage.overwrite_object(cluster, name, offset, 64)
    flip_fnode_version_bits(cluster, expected["/project"].inode, mask)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree("/project"), expected)
