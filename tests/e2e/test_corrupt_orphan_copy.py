"""A corrupt copy must not replace an intact orphan."""

import struct

import pytest
import rados

from harness import objects
from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible


def set_copied_link_count(cluster, link_count):
    pool = cluster.open_pool(STATE_POOL, "fs1.job1")
    (name,) = (name for name in cluster.list_objects(STATE_POOL, "fs1.job1") if name.startswith("copy."))
    ((key, value),) = objects.read_omap(pool, name).items()
    offset = value.index(struct.pack("<I", 0o100644)) + 12  # `nlink` follows the mode, uid and gid.
    assert value[offset] == 0
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (key,), (value[:offset] + bytes([link_count]) + value[offset + 1 :],))
        pool.operate_write_op(operation, name)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("link_count", [1, 0], ids=["link-count", "control"])
def test_deleted_file_does_not_return(cluster, link_count):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/removed", b"content")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/removed").unlink()
    set_copied_link_count(cluster, link_count)

    cluster.recover_filesystem("--ambiguous-clients=ignore")

    assert sorted(cluster.snapshot_tree()) == ["/", "/project"]
