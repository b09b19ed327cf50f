"""A hard link that was created after its dirfrag's loss must keep its name if the directory is then split."""

import pytest

from harness.objects import list_inode_objects
from harness.process import wait_until
from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("is_split", [True, False], ids=["split", "control"])
def test_new_hard_link_keeps_its_name_after_a_split(start_cluster, is_split):
    cluster = start_cluster(conf={"mds_bal_merge_size": 0})
    lose_dirfrag_and_resume_service(cluster)
    # An MDS does not split a dirfrag that it has found missing.
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/original", b"new notes")
        client.link("/original", "/project/notes")
        inode = client.get_inode("/project")
        if is_split:
            cluster.run_mds_command(0, "dirfrag split", path="/project", frag="0/0", bits=3)
            pool = cluster.metadata_pool
            wait_until(lambda: len(list_inode_objects(cluster, pool, inode)) >= 8, "it is split", timeout=20)
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    entry = cluster.snapshot_tree()["/project/notes"]
    assert (entry.content, entry.nlink) == (b"new notes", 2)
