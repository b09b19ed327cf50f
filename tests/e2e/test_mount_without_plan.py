"""A mount that follows no plan must show the stored tree, also after another tool has changed it."""

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def crash_after_append(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/log", b"first\n")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.write_file("/project/log", b"first\nsecond\n")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


@pytest.mark.parametrize("is_read_before", [True, False], ids=["cached", "control-uncached"])
def test_mount_shows_the_dentries_that_another_tool_recovered(cluster, is_read_before):
    crash_after_append(cluster)
    with Mount(cluster) as mount:
        if is_read_before:
            assert (mount / "project/log").read_bytes() == b"first\n"
        rank_option = f"--rank={cluster.filesystem_name}:0"
        cluster.run_tool("cephfs-journal-tool", rank_option, "event", "recover_dentries", "summary")
        wait_until(
            lambda: (mount / "project/log").read_bytes() == b"first\nsecond\n", "the mount shows the append"
        )
