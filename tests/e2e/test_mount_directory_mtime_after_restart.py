"""A directory mtime that was set through the mount, as by `cp -a`, survives the job's replacement."""

import os

import pytest

from harness import checks
from harness.mount import Mount, is_fuse_accessible, snapshot_directory

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("arguments", [("--restart",), ()], ids=["restart", "control"])
def test_explicit_directory_mtime_is_kept(cluster, arguments):
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/copy").mkdir()
        (mount / "project/copy/file").write_bytes(b"data")
        os.utime(mount / "project/copy", (10**9, 10**9))
        (mount / "project/changed").mkdir()
        os.utime(mount / "project/changed", (10**9, 10**9))
        (mount / "project/changed/file").write_bytes(b"data")
        expected = snapshot_directory(mount.directory)
    cluster.recover_filesystem(*arguments)
    tree = cluster.snapshot_tree()
    assert tree["/project/copy"].mtime.timestamp() == 10**9
    assert tree["/project/changed"].mtime == expected["/project/changed"].mtime > tree["/project/copy"].mtime
    checks.assert_scrub_clean(cluster)
