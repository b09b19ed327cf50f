"""`cephfs-journal-tool journal import` accepts the export of rank 0 for rank 1."""

from cases import create_files
from harness.checks import assert_usable
from harness.tree import assert_trees_equal


def test_journal_of_another_rank_counts_as_lost(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        for rank in range(2):
            create_files(client, f"/rank{rank}", 2)
            cluster.pin_directory(client, f"/rank{rank}", rank)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.symlink("f0", "/rank0/kept")
        expected = client.snapshot_tree()
        client.symlink("f0", "/rank1/lost")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    export_path = cluster.directory / "journal.bin"
    for rank, command in enumerate(("export", "import")):
        rank_option = f"--rank={cluster.filesystem_name}:{rank}"
        cluster.run_tool("cephfs-journal-tool", rank_option, "journal", command, export_path)

    cluster.recover_filesystem()

    details = [record["detail"] for record in cluster.read_audit_log() if record["code"] == "journal-damaged"]
    assert len(details) == 1, details
    assert details[0].startswith("rank 1: 0 entries salvaged, entries of rank 0 ignored")
    assert_trees_equal(assert_usable(cluster), expected)
