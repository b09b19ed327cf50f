"""A file that the mount has deleted stays deleted if the control record of a kept, stale repair is lost."""

import pytest

from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_deleted_file_does_not_return(cluster, is_lost):
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"data")
        dirfrag_name = format_object_name(client.get_inode("/directory"))
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "directory/file").unlink()
    cluster.recover_filesystem("--keep-offline")
    cluster.open_pool(cluster.metadata_pool).set_xattr(dirfrag_name, "outside", b"write")
    cluster.run_nsrebuild("plan")
    if is_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("recovery_control")

    cluster.recover_filesystem("--restart")

    assert sorted(cluster.snapshot_tree()) == ["/", "/directory"]


def test_served_repair_without_its_control_record_is_no_predecessor(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem("--keep-offline")
    cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("recovery_control")

    cluster.recover_filesystem("--restart")

    assert cluster.query_nsrebuild("status")["replaced_plans"] == []
