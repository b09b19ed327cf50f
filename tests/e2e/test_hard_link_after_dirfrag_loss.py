"""A hard link that was created after its dirfrag's loss must keep its name against the lost file."""

import pytest

from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("is_stored", [True, False], ids=["stored", "journaled"])
@pytest.mark.parametrize("name", ["notes", "notes-2"], ids=["reused-name", "control-other-name"])
def test_new_hard_link_keeps_its_name(cluster, name, is_stored):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/original", b"new notes")
        client.link("/original", f"/project/{name}")
    if is_stored:
        cluster.fail_flushed_filesystem()
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    cluster.recover_filesystem()
    entry = cluster.snapshot_tree()[f"/project/{name}"]
    assert (entry.content, entry.nlink) == (b"new notes", 2)
