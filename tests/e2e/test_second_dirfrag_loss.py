"""After a dirfrag's second loss, the entries from before its first loss must not take the live names."""

import pytest

from harness import damage
from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("is_lost_again", [True, False], ids=["second-loss", "control-intact"])
def test_live_entries_keep_their_names(cluster, is_lost_again):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/notes", b"new notes")
        client.make_directories("/project/results")
        client.write_file("/project/results/table", b"new table")
        inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    if is_lost_again:
        damage.delete_dirfrags(cluster, inode)
    cluster.recover_filesystem()
    tree = cluster.snapshot_tree("/project")
    contents = [tree[path].content for path in ("/project/notes", "/project/results/table")]
    assert contents == [b"new notes", b"new table"]
