"""The mount leaves the objects of a very large truncation to the MDS."""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name, list_inode_objects
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

OBJECT_SIZE = 65536
OBJECT_COUNT = (1 << 20) + 100


def test_truncation_of_more_objects_than_the_mount_visits(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        layout = f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}"
        client.setxattr("/project", "ceph.dir.layout", layout.encode(), 0)
        client.write_file("/project/file", b"header and body")
        client.write_file("/project/file", b"end", OBJECT_COUNT * OBJECT_SIZE)
        inode = client.get_inode("/project/file")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        os.truncate(mount / "project/file", len(b"header"))
        assert (mount / "project/file").read_bytes() == b"header"
        with (mount / "project/file").open("r+b", 0) as file:
            os.pwrite(file.fileno(), b"!", 10)
        assert (mount / "project/file").read_bytes() == b"header\0\0\0\0!"
    cluster.recover_filesystem()

    def is_last_object_cut():
        name = format_object_name(inode, OBJECT_COUNT)
        names = list_inode_objects(cluster, cluster.data_pool, inode)
        return name not in names or cluster.open_pool(cluster.data_pool).stat(name)[0] == 0

    wait_until(is_last_object_cut, "the MDS cuts the last object", interval=1)
