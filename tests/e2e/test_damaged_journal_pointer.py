"""A journal pointer that names the rank's other, absent journal must not discard the intact one."""

import errno
import os

import pytest

from cases import stop_unflushed
from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name, read_object
from harness.tree import assert_trees_equal

JOURNAL_POINTER_INODE = 0x400
FRONT_HIGH_BYTE_OFFSET = 7


def flip_pointer_bits(cluster, mask):
    pool = cluster.open_pool(cluster.metadata_pool)
    name = format_object_name(JOURNAL_POINTER_INODE)
    pool.write(name, bytes([read_object(pool, name)[FRONT_HIGH_BYTE_OFFSET] ^ mask]), FRONT_HIGH_BYTE_OFFSET)


@pytest.mark.parametrize("mask", [1, 4], ids=["other_journal", "control"])
def test_intact_journal_applies(cluster, mask):
    """`mask` turns the journal's inode 0x200 into 0x300, or into 0x600, which is no journal's."""
    with cluster.mount_client() as client:
        client.write_file("/secret", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/secret", 0o600)
        client.make_directories("/project")
        client.write_file("/project/table", b"data")
        client.sync_fs()
        expected = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_pointer_bits(cluster, mask)
    cluster.recover_filesystem("--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), expected)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_does_not_take_the_absent_object_of_a_deleted_file_for_a_hole(cluster):
    client = cluster.mount_client()
    client.write_file("/deleted", b"x" * (9 << 20))
    inode = client.get_inode("/deleted")
    client.sync_fs()
    cluster.flush_journals()
    # An open file is not put into the purge queue, so only the journal has its deletion.
    client.open("/deleted", os.O_RDONLY)
    client.unlink("/deleted")
    stop_unflushed(cluster, client)
    damage.delete_objects(cluster, [format_object_name(inode, 2)], cluster.data_pool)
    flip_pointer_bits(cluster, 1)
    with Mount(cluster) as mount, pytest.raises(OSError) as error:
        (mount / "deleted").read_bytes()
    assert error.value.errno == errno.ESTALE
