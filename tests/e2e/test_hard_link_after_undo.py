"""A rollback must not make a lost file take the name of a hard link that was created later."""

import pytest

from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("history", ["undo", "restart", "control"])
def test_new_hard_link_keeps_its_name_after_a_rollback(cluster, history):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/original", b"new notes")
        client.link("/original", "/project/notes")
    cluster.fail_flushed_filesystem()
    if history != "control":
        cluster.recover_filesystem("--keep-offline")
    if history == "undo":
        cluster.run_nsrebuild("undo")

    cluster.recover_filesystem("--restart")

    entry = cluster.snapshot_tree()["/project/notes"]
    assert (entry.content, entry.nlink) == (b"new notes", 2)
