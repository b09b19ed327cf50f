"""A lost journal truncated an inline file, which raised the truncate_seq of its empty object 0."""

import pytest

from harness import damage
from harness.process import wait_until

CONTENT = b"new " * 5000


@pytest.mark.parametrize(
    ("is_truncated", "is_journal_lost"),
    [(True, True), (True, False), (False, True)],
    ids=["lost-truncation", "control-intact-journal", "control-no-truncation"],
)
def test_later_write_to_an_inline_file_is_stored(cluster, is_truncated, is_journal_lost):
    cluster.run_monitor_command(
        "fs set", fs_name="cephfs", var="inline_data", val="true", yes_i_really_really_mean_it=True
    )
    with cluster.mount_client() as client:
        client.write_file("/file", b"old contents")
        inode = client.get_inode("/file")
    cluster.flush_journals()
    if is_truncated:
        with cluster.mount_client() as client:
            client.truncate("/file", 0)
        wait_until(
            lambda: cluster.run_mds_command(0, "dump inode", number=inode)["truncate_pending"] == 0,
            "the truncation ends",
        )
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if is_journal_lost:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.write_file("/file", CONTENT)
        client.sync_fs()
    with cluster.mount_client() as client:
        content = client.read_file("/file")
    assert (len(content), content.count(b"new ")) == (len(CONTENT), 5000)
