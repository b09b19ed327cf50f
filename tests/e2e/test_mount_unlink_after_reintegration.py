"""A file that the mount has deleted stays deleted after `--restart`, also if it has been a stray before."""

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

# The mount selects one of 10 stray directories by inode number. Some file must get the one that it was in.
FILE_COUNT = 20


def count_reintegrations(cluster):
    return cluster.run_mds_command(0, "perf dump")["mds_cache"]["strays_reintegrated"]


@pytest.mark.parametrize(
    "is_journaled, is_replaced_twice",
    [(True, False), (True, True), (False, False)],
    ids=["journaled", "replaced-twice", "control"],
)
def test_deleted_file_stays_deleted_after_a_restart(cluster, is_journaled, is_replaced_twice):
    indexes = range(FILE_COUNT)
    with cluster.mount_client() as client:
        client.make_directories("/source")
        for index in indexes:
            client.write_file(f"/source/{index}", b"deleted")
        for index in indexes:
            client.make_directories(f"/links/{index}")
            client.link(f"/source/{index}", f"/links/{index}/file")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()  # The new MDS has no link in its cache, so the files remain strays.
    with cluster.mount_client() as client:
        for index in indexes:
            client.unlink(f"/source/{index}")
        client.sync_fs()
        for index in indexes:
            client.lstat(f"/links/{index}/file")
        wait_until(lambda: count_reintegrations(cluster) >= FILE_COUNT, "the MDS reintegrates each stray")
    if is_journaled:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    else:
        cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    with Mount(cluster, "--read-write") as mount:
        for index in indexes:
            (mount / f"links/{index}/file").unlink()
    if is_replaced_twice:
        cluster.run_nsrebuild("plan", "--yes", "--restart")
        cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
        with Mount(cluster, "--read-write") as mount:
            (mount / "other").mkdir()
    cluster.recover_filesystem("--restart")

    assert [path for path, entry in cluster.snapshot_tree().items() if not entry.is_directory] == []
