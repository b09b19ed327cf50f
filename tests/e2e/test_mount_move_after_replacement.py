"""A file that a replaced job had begun to move keeps exactly one name in the mount."""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize(
    "subtree, is_replaced",
    [("/source", True), ("/target", True), ("/source", False)],
    ids=["source-published", "target-published", "control-same-job"],
)
def test_moved_file_has_one_name(cluster, subtree, is_replaced):
    with cluster.mount_client() as client:
        for directory in ("/source", "/target", "/healthy"):
            client.make_directories(directory)
            client.write_file(f"{directory}/kept")
        client.write_file("/source/file", b"content")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/file")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    # The write keeps the publication from being rolled back.
    with Mount(cluster, "--read-write") as mount:
        (mount / "healthy/new").write_bytes(b"new")
    if is_replaced:
        cluster.run_nsrebuild("plan", "--restart")

    with Mount(cluster) as mount:
        parents = [name for name in ("source", "target") if "file" in os.listdir(mount / name)]
    assert len(parents) == 1, parents
