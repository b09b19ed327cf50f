"""Records that Ceph's own programs can leave, and that resemble damage."""

from cases import Expectation, create_files, flush_changes, register_case, stop_unflushed
from harness import damage, objects
from harness.process import wait_until

JOURNAL_POINTER_NAME = "400.00000000"


@register_case()
def journal_in_the_backup_inode_with_a_recreated_pointer(cluster):
    """A change of the journal's format moves it to inode 0x300."""
    client = cluster.mount_client()
    create_files(client, "/home", 2)
    flush_changes(cluster, client)
    client.rename("/home/f0", "/home/renamed")
    client.chown("/home/renamed", 1000, 1000)
    tree = stop_unflushed(cluster, client)
    pool = cluster.open_pool(cluster.metadata_pool)
    names = objects.list_inode_objects(cluster, cluster.metadata_pool, 0x200)
    for name in names:
        pool.write_full(name.replace("200.", "300.", 1), objects.read_object(pool, name))
    damage.delete_objects(cluster, [*names, JOURNAL_POINTER_NAME])
    cluster.start_replay()
    wait_until(lambda: cluster.get_mds_map()["damaged"], "rank 0 is damaged")
    cluster.fail_filesystem()
    assert JOURNAL_POINTER_NAME in cluster.list_objects(cluster.metadata_pool)
    return Expectation(tree, {"moved"})
