"""The state xattr of a file in an erasure-coded pool agrees with the result of opening it for writing."""

import errno
import os

import pytest

from harness.mount import Mount, is_fuse_accessible
from test_cluster_settings import add_erasure_coded_pool

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "control"])
def test_state_tells_whether_the_file_accepts_writes(start_cluster, is_truncated):
    cluster = start_cluster(osds=3)
    add_erasure_coded_pool(cluster)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"coded", 0)
        client.write_file("/project/file", b"contents")
        if is_truncated:
            client.truncate("/project/file", 4)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        state = os.getxattr(mount / "project/file", "user.nsrebuild.state").decode()
        try:
            (mount / "project/file").open("ab").close()
        except OSError as error:
            assert error.errno == errno.EROFS
            assert "refuses" in state
        else:
            assert state == "It accepts writes."
