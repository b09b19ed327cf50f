"""The job's own split of a dirfrag that the mount has filled is no outside write."""

import os

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import list_inode_objects
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

# Each of the two dirfrags starts just below the split size of 10,000 entries.
INITIAL_ENTRY_COUNT = 19_600


@pytest.mark.parametrize("added_count", [800, 10], ids=["split", "control-no-split"])
def test_publish_resumes_after_the_mounts_writes_are_settled(start_cluster, added_count):
    cluster = start_cluster(conf={"mds_bal_merge_size": 0})
    with cluster.mount_client() as client:
        client.make_directories("/output")
        client.symlink("target", "/output/first")
        inode = client.get_inode("/output")
        cluster.run_mds_command(0, "dirfrag split", path="/output", frag="0/0", bits=1)
        wait_until(lambda: len(list_inode_objects(cluster, cluster.metadata_pool, inode)) > 1, "it is split")
        for index in range(INITIAL_ENTRY_COUNT):
            client.symlink("target", f"/output/old{index}")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount:
        for index in range(added_count):
            os.mknod(mount / f"output/new{index}")

    faults.start_until_logged(cluster, "stage list_objects", "publish", "--yes", "--keep-offline").kill()
    assert cluster.query_nsrebuild("status")["phase"] == "reopening"
    cluster.run_nsrebuild("publish", "--yes", expected_code=0)
    with cluster.mount_client() as client:
        assert len(client.list_directory("/output")) == 1 + INITIAL_ENTRY_COUNT + added_count
