"""A client's clock offset must not make the intact fnode of a later rank count as damaged."""

from harness import decoding
from harness.objects import format_object_name, list_inode_objects, read_omap
from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_clock_offset import mount_client_with_offset, with_offsets

DIRECTORY = "/project/run"


def split_and_merge_directory(cluster, rank, inode):
    """Repeats each command, since an MDS ignores it while the dirfrag is busy."""

    def has_object_count(expected_count, command, **arguments):
        if len(list_inode_objects(cluster, cluster.metadata_pool, inode)) == expected_count:
            return True
        cluster.run_mds_command(rank, command, path=DIRECTORY, frag="0/0", **arguments)
        return False

    wait_until(lambda: has_object_count(3, "dirfrag split", bits=1), "both leaves are stored", interval=0.5)
    wait_until(lambda: has_object_count(1, "dirfrag merge"), "both leaves are removed", interval=0.5)


def flush_removals(cluster, rank, inode):
    """Returns whether the dirfrag is stored without the removed names, and `rank` journals none of it."""
    cluster.flush_journals([rank])
    keys = set(read_omap(cluster.open_pool(cluster.metadata_pool), format_object_name(inode)))
    return keys == {"input_head", "result_head"} and not any(
        dentry.location[0] == inode
        for metablob in decoding.read_metablobs(cluster, rank)
        for dentry in decoding.decode_metablob(metablob, f"journal {rank}")
    )


@with_offsets
def test_names_that_a_later_rank_has_removed_stay_removed(start_cluster, offset_seconds):
    cluster = start_cluster(ranks=2, conf={"mds_bal_merge_size": 0})
    with cluster.mount_client() as client:
        client.make_directories(DIRECTORY)
        client.write_file(f"{DIRECTORY}/input", b"input")
        inode = client.get_inode(DIRECTORY)
    cluster.flush_journals()
    with mount_client_with_offset(cluster, offset_seconds) as client:
        client.write_file(f"{DIRECTORY}/result", b"result")
        client.symlink("result", f"{DIRECTORY}/symlink")
        client.link(f"{DIRECTORY}/input", f"{DIRECTORY}/hard-link")
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/project", 1)
        split_and_merge_directory(cluster, 1, inode)
        client.unlink(f"{DIRECTORY}/symlink")
        client.unlink(f"{DIRECTORY}/hard-link")
    expected = cluster.snapshot_tree("/project")
    wait_until(lambda: flush_removals(cluster, 1, inode), "rank 1 has stored the removals", interval=0.3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree("/project"), expected)
