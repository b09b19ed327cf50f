"""A hard link that a peer's journal renames and then removes stays removed."""

import pytest

from harness import damage
from harness.tree import find_paths


@pytest.mark.parametrize("history", ["removed", "replaced", "removed-earlier", "control"])
def test_renamed_link_exists_unless_a_journal_removes_it(start_cluster, history):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    for path in ("/source", "/destination"):
        client.make_directories(path)
        client.write_file(f"{path}/other", b"other")
    cluster.pin_directory(client, "/source", 1)
    client.write_file("/file", b"data")
    client.link("/file", "/source/link")
    inode, destination = client.get_inode("/file"), client.get_inode("/destination")
    client.sync_fs()
    cluster.flush_journals()

    if history == "removed-earlier":
        cluster.pin_directory(client, "/destination", 1)
        client.write_file("/destination/link")
        client.unlink("/destination/link")
        cluster.pin_directory(client, "/destination", 0)
    client.rename("/source/link", "/destination/link")
    client.sync_fs()
    cluster.flush_journals([0])
    cluster.pin_directory(client, "/destination", 1)
    if history == "removed":
        client.unlink("/destination/link")
    elif history == "replaced":
        client.rename("/destination/other", "/destination/link")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, destination)
    cluster.recover_filesystem()
    expected_paths = {"/file"} if history in ("removed", "replaced") else {"/file", "/destination/link"}
    assert set(find_paths(cluster.snapshot_tree(), inode)) == expected_paths
