"""`cephfs-data-scan scan_extents` raises the mtime of each object 0, which must not date its backtrace."""

import pytest

from test_use_after_stock_repair import lose_dirfrag_and_resume_service


@pytest.mark.parametrize("scans_extents", [True, False], ids=["scan-extents", "control"])
def test_new_file_keeps_its_name(cluster, scans_extents):
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/notes", b"new notes")
    cluster.fail_flushed_filesystem()
    if scans_extents:
        cluster.run_tool("cephfs-data-scan", "scan_extents", cluster.data_pool)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree("/project")["/project/notes"].content == b"new notes"
