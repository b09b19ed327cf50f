"""A journal pointer that names the rank's other, absent journal must not discard the intact one."""

import pytest

from harness.objects import format_object_name, read_object
from harness.tree import assert_trees_equal

JOURNAL_POINTER_INODE = 0x400
FRONT_HIGH_BYTE_OFFSET = 7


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
    pool = cluster.open_pool(cluster.metadata_pool)
    name = format_object_name(JOURNAL_POINTER_INODE)
    pool.write(name, bytes([read_object(pool, name)[FRONT_HIGH_BYTE_OFFSET] ^ mask]), FRONT_HIGH_BYTE_OFFSET)
    cluster.recover_filesystem("--ambiguous-clients=ignore")
    assert_trees_equal(cluster.snapshot_tree(), expected)
