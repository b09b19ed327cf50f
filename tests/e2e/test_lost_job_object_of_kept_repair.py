"""A file that the mount has deleted stays deleted if the job object of a kept, stale repair is lost."""

import pytest

from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_deleted_file_does_not_return(cluster, is_lost):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "file").unlink()
    cluster.recover_filesystem("--keep-offline")
    cluster.open_pool(cluster.metadata_pool).set_xattr("1.00000000", "outside", b"write")
    cluster.run_nsrebuild("plan")
    if is_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")

    cluster.recover_filesystem("--restart")

    assert sorted(cluster.snapshot_tree()) == ["/"]
