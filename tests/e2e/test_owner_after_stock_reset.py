"""A stock journal reset leaves a moved file's backtrace stale. Its former dirfrag is lost later."""

import time

import pytest

from harness import damage
from harness.process import wait_until

OWNER_ID = 1000


def wait_for_later_timestamp():
    """The planner compares timestamps that are rounded to seconds."""
    end_time = time.time() + 2
    wait_until(lambda: time.time() > end_time, "the clock exceeds the rounded timestamps")


@pytest.mark.parametrize(
    "first_recovery", ["reset", "link-and-reset", "write-and-reset", "data-scan", "replay"]
)
def test_intact_dentry_keeps_its_owner(cluster, first_recovery):
    with cluster.mount_client() as client:
        client.mkdir("/staging", 0o755)
        client.mkdir("/home", 0o755)
        client.write_file("/staging/other", b"other")
        client.write_file("/staging/file", b"data")
        client.chown("/staging/file", OWNER_ID, OWNER_ID)
        if first_recovery == "link-and-reset":
            # The directory counts this entry, which leaves no other record.
            client.write_file("/original", b"linked")
            client.link("/original", "/staging/link")
            client.make_directories("/staging/run")
            for name in ("first", "second"):
                client.write_file(f"/staging/run/{name}", b"nested")
        directory_inode = client.get_inode("/staging")
    wait_for_later_timestamp()
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/staging/file", "/home/file")
        if first_recovery == "write-and-reset":
            wait_for_later_timestamp()
            client.write_file("/home/file", b"later data")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if first_recovery != "replay":
        rank_option = f"--rank={cluster.filesystem_name}:0"
        cluster.run_tool("cephfs-journal-tool", rank_option, "event", "recover_dentries", "summary")
        cluster.reset_journal()
    if first_recovery == "data-scan":
        wait_for_later_timestamp()
        for step in ("scan_extents", "cleanup"):
            cluster.run_tool("cephfs-data-scan", step, cluster.data_pool)
    cluster.replay_journals()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        status = reader.lstat("/home/file")
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (OWNER_ID, OWNER_ID, 0o644)
