"""A mount shows the current mtime of a published directory whose entries it has not read."""

import os

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OLD_MTIME = 10**9


@pytest.mark.parametrize("history", ["repaired", "control-healthy"])
def test_stat_includes_a_creation_through_another_mount(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
        client.write_file("/project/inbox/old", b"data")
        client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
        inode = client.get_inode("/project/inbox")
    cluster.fail_flushed_filesystem()
    if history == "repaired":
        damage.delete_dentry(cluster, inode, "old")
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/inbox/new").write_bytes(b"data")
        expected_mtime = (mount / "project/inbox").stat().st_mtime_ns
    assert expected_mtime > OLD_MTIME * 10**9

    with Mount(cluster) as mount:
        assert (mount / "project/inbox").stat().st_mtime_ns == expected_mtime
        assert sorted(os.listdir(mount / "project/inbox")) == ["new", "old"]
