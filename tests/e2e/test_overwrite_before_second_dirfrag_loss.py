"""After a dirfrag's second loss, a live file must keep its name even if a client has overwritten it."""

import pytest

from harness import damage
from test_use_after_stock_repair import lose_dirfrag_and_resume_service, overwrite_notes


@pytest.mark.parametrize("is_overwritten", [True, False], ids=["overwritten", "control"])
def test_live_file_keeps_its_name(cluster, is_overwritten):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/notes", b"new notes")
        inode = client.get_inode("/project")
    if is_overwritten:
        overwrite_notes(cluster, b"new notes")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree("/project")["/project/notes"].content == b"new notes"
