"""An empty file that the mount created must accept a layout after reopening, like one that an MDS created."""

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("name", ["from-mount", "control-from-mds"])
def test_empty_file_accepts_a_layout_after_reopening(cluster, name):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/control-from-mds")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/from-mount").touch()
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        client.setxattr(f"/project/{name}", "ceph.file.layout.stripe_count", b"2", 0)
        assert client.getxattr(f"/project/{name}", "ceph.file.layout.stripe_count") == b"2"
