"""An MDS that is started in mid-job must not replay its journal over the mount's writes."""

import stat

import pytest

from harness.checks import assert_usable
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_writes_survive_an_mds_start_with_an_intact_journal(cluster):
    client = cluster.mount_client()
    client.make_directories("/project")
    client.write_file("/project/private", b"data", mode=0o644)
    client.write_file("/project/removed", b"data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/private").chmod(0o600)
        (mount / "project/removed").unlink()

    cluster.start_replay()
    wait_until(
        lambda: cluster.get_mds_map()["damaged"] or cluster.get_active_daemons(), "the MDS to start or fail"
    )
    if cluster.get_active_daemons():
        cluster.flush_journals()
    cluster.fail_filesystem()
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        assert stat.S_IMODE(client.stat("/project/private").st_mode) == 0o600
        assert not client.path_exists("/project/removed")
    assert_usable(cluster)
