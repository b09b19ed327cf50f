"""`publish --subtree` publishes a damaged directory whose ancestor the mount has renamed."""

import os

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("name", ["renamed", "original"], ids=["renamed", "control"])
def test_subtree_is_published_by_its_current_path(cluster, name):
    with cluster.mount_client() as client:
        client.make_directories("/projects/original/results/damaged")
        client.write_file("/projects/original/results/damaged/file", b"data")
        inode = client.get_inode("/projects/original/results/damaged")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        os.rename(mount / "projects/original", mount / f"projects/{name}")
        assert f"  /projects/{name}/results/damaged" in cluster.run_nsrebuild("status").stdout
        if name != "original":
            (mount / "projects/original").mkdir()
            result = cluster.run_nsrebuild("publish", "--yes", "--subtree", "/projects/original")
            assert "The plan changes no directory at or below /projects/original." in result.stdout
        result = cluster.run_nsrebuild("publish", "--yes", "--subtree", f"/projects/{name}")
        assert f"directories at or below /projects/{name}." in result.stdout
        assert os.listdir(mount / f"projects/{name}/results/damaged") == ["file"]
