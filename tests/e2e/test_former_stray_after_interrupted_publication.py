"""A former stray that the mount deleted stays deleted if the job that stored its stray dentry is replaced."""

import pytest

from harness.faults import start_until_logged
from harness.mount import Mount, is_fuse_accessible
from harness.process import wait_until
from test_kept_writes_of_replaced_job import publish_directories
from test_mount_unlink_after_reintegration import FILE_COUNT, count_reintegrations
from test_queued_purge_after_restart import list_files

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def crash_after_reintegration(cluster):
    """Returns the paths of the reintegrated files."""
    link_paths = {f"/source/{index}": f"/links/{index}/file" for index in range(FILE_COUNT)}
    with cluster.mount_client() as client:
        client.make_directories("/source")
        for path in link_paths:
            client.write_file(path, b"deleted")
        for path, link_path in link_paths.items():
            client.make_directories(link_path.removesuffix("/file"))
            client.link(path, link_path)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()  # The new MDS has no link in its cache, so the files remain strays.
    with cluster.mount_client() as client:
        for path in link_paths:
            client.unlink(path)
        client.sync_fs()
        for link_path in link_paths.values():
            client.lstat(link_path)
        wait_until(lambda: count_reintegrations(cluster) >= FILE_COUNT, "the MDS reintegrates each stray")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return link_paths.values()


@pytest.mark.parametrize("options", [("--restart",), ()], ids=["restart", "control"])
def test_deleted_file_stays_deleted(cluster, options):
    paths = crash_after_reintegration(cluster)
    publish_directories(cluster, False)
    with Mount(cluster, "--read-write") as mount:
        for path in paths:
            (mount / path).unlink()
    cluster.run_nsrebuild("plan", "--yes", "--restart")
    # The write keeps the second job's publication from being rolled back.
    with Mount(cluster, "--read-write") as mount:
        (mount / "unrelated").mkdir()
    publisher = start_until_logged(cluster, "stage commit_depth", "publish", "--yes")
    publisher.kill()
    publisher.wait()

    cluster.recover_filesystem(*options)

    assert list_files(cluster.snapshot_tree()) == []
