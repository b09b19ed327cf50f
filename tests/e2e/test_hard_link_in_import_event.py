"""An intact journal that has a lost dirfrag's hard link in an import event must restore that link."""

import pytest

from harness import damage, decoding
from harness.tree import assert_trees_equal


def list_journaled_locations(cluster, rank):
    return [
        dentry.location
        for metablob in decoding.read_metablobs(cluster, rank)
        for dentry in decoding.decode_metablob(metablob, f"journal {rank}")
    ]


@pytest.mark.parametrize("is_stored", [True, False], ids=["clean", "control-dirty"])
def test_imported_hard_link_of_a_lost_dirfrag_is_restored(start_cluster, is_stored):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"file")
        client.write_file("/original", b"original")
        client.sync_fs()
        cluster.flush_journals()
        client.link("/original", "/project/link")
        client.sync_fs()
        if is_stored:
            cluster.flush_journals()
        cluster.pin_directory(client, "/project", 1)
        expected = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    directory_inode = expected["/project"].inode
    assert (directory_inode, "link") in list_journaled_locations(cluster, 1)
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
