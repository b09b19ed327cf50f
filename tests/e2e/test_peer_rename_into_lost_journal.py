"""Only the source rank's journal has a file's move, and the lost journal has what precedes or follows it."""

import pytest

from harness import damage, objects
from harness.process import wait_until
from harness.tree import find_paths


def start_pinned_cluster(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank, directory in enumerate(("/archive", "/incoming")):
            client.make_directories(f"{directory}/keep")
            cluster.pin_directory(client, directory, rank)
        client.write_file("/incoming/file", b"contents")
        inode = client.get_inode("/incoming/file")
    cluster.flush_journals()
    return cluster, inode


def recover_without_root_journal(cluster):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    return cluster.snapshot_tree()


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "control"])
def test_purged_file_is_not_linked_with_zeros(start_cluster, is_removed):
    cluster, inode = start_pinned_cluster(start_cluster)
    with cluster.mount_client() as client:
        client.rename("/incoming/file", "/archive/file")
        client.sync_fs()
        if is_removed:
            client.unlink("/archive/file")

    def is_purged():
        return not objects.list_inode_objects(cluster, cluster.data_pool, inode)

    if is_removed:
        wait_until(is_purged, "rank 0 purges the file")
    tree = recover_without_root_journal(cluster)
    contents = tree["/archive/file"].content if "/archive/file" in tree else None
    assert contents == (None if is_removed else b"contents")


@pytest.mark.parametrize("is_mkdir_stored", [False, True], ids=["mkdir-lost", "control"])
def test_unknown_destination_is_rebuilt_as_a_directory(start_cluster, is_mkdir_stored):
    cluster, inode = start_pinned_cluster(start_cluster)
    with cluster.mount_client() as client:
        client.mkdir("/archive/run", 0o755)
        client.sync_fs()
        if is_mkdir_stored:
            cluster.flush_journals()
        client.rename("/incoming/file", "/archive/run/file")
    tree = recover_without_root_journal(cluster)
    assert "parent-not-directory" not in [record["code"] for record in cluster.read_audit_log()]
    assert len(find_paths(tree, inode)) == 1


def test_hard_link_in_an_unknown_destination_is_kept(start_cluster):
    cluster, inode = start_pinned_cluster(start_cluster)
    with cluster.mount_client() as client:
        client.link("/incoming/file", "/incoming/link")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/archive/run", 0o755)
        client.rename("/incoming/link", "/archive/run/link")
    tree = recover_without_root_journal(cluster)
    assert "link-removed" not in [record["code"] for record in cluster.read_audit_log()]
    assert sorted(path.rsplit("/", 1)[1] for path in find_paths(tree, inode)) == ["file", "link"]
