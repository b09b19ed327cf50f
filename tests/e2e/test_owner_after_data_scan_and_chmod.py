"""A moved file has a stale backtrace after a journal reset, and changes after `cephfs-data-scan`."""

import pytest

from harness import damage
from test_owner_after_stock_reset import OWNER_ID, wait_for_later_timestamp


@pytest.mark.parametrize("has_data_scan", [True, False], ids=["data-scan", "control"])
def test_intact_dentry_keeps_its_owner(cluster, has_data_scan):
    with cluster.mount_client() as client:
        client.mkdir("/staging", 0o755)
        client.mkdir("/home", 0o755)
        client.write_file("/staging/other", b"other")
        client.write_file("/staging/file", b"data")
        client.chown("/staging/file", OWNER_ID, OWNER_ID)
        directory_inode = client.get_inode("/staging")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/staging/file", "/home/file")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    rank_option = f"--rank={cluster.filesystem_name}:0"
    cluster.run_tool("cephfs-journal-tool", rank_option, "event", "recover_dentries", "summary")
    cluster.reset_journal()
    if has_data_scan:
        wait_for_later_timestamp()
        for step in ("scan_extents", "cleanup"):
            cluster.run_tool("cephfs-data-scan", step, cluster.data_pool)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.chmod("/home/file", 0o640)
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        status = reader.lstat("/home/file")
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (OWNER_ID, OWNER_ID, 0o640)
