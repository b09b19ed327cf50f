"""The leader commits a rename that its peer has only prepared. Stock tools then reset its journal."""

import pytest

from cases.journals import truncate_after_prepare
from harness import damage, objects
from harness.tree import exclude_subtree


def crash_before_peer_commit(cluster):
    pool = cluster.open_pool(cluster.metadata_pool)
    header_name = damage.list_journal_objects(cluster, 1)[0]
    header = objects.read_object(pool, header_name)
    client = cluster.mount_client()
    client.rename("/incoming/file", "/archive/file")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    pool.write_full(header_name, header)
    truncate_after_prepare(cluster)


@pytest.mark.parametrize("resets_journal", [True, False], ids=["reset", "control"])
def test_committed_rename_is_not_rolled_back(start_cluster, resets_journal):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank, directory in enumerate(("/archive", "/incoming")):
            client.make_directories(f"{directory}/keep")
            cluster.pin_directory(client, directory, rank)
            client.write_file(f"{directory}/file", directory.encode())
    cluster.flush_journals()
    crash_before_peer_commit(cluster)
    rank_option = f"--rank={cluster.filesystem_name}:0"
    cluster.run_tool("cephfs-journal-tool", rank_option, "event", "recover_dentries", "summary")
    if resets_journal:
        cluster.reset_journal(rank=0)
    cluster.recover_filesystem()
    tree = exclude_subtree(cluster.snapshot_tree())
    contents = {path: entry.content for path, entry in tree.items() if path.endswith("/file")}
    assert contents == {"/archive/file": b"/incoming"}
