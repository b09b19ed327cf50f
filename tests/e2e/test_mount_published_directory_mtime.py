"""The mount shows a published directory with the mtime of its newest entry change."""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OLD_MTIME = 10**9


@pytest.mark.parametrize("is_replaced", [True, False], ids=["restart", "control"])
def test_mtime_includes_a_creation_through_the_mount(cluster, is_replaced):
    with cluster.mount_client() as client:
        client.make_directories("/project/inbox")
        client.utime("/project/inbox", (OLD_MTIME, OLD_MTIME))
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/inbox/file").write_bytes(b"data")
        expected_mtime = (mount / "project/inbox").stat().st_mtime_ns
    assert expected_mtime > OLD_MTIME * 10**9
    if is_replaced:
        cluster.run_nsrebuild("plan", "--yes", "--restart")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")

    with Mount(cluster) as mount:
        assert os.listdir(mount / "project/inbox") == ["file"]
        assert (mount / "project/inbox").stat().st_mtime_ns == expected_mtime
