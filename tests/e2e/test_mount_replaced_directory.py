"""Writes below a directory name that the plan gives to another directory must not reach the former one."""

import errno

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("operation", ["rewrite", "unlink"])
@pytest.mark.parametrize("subtree", ["/archive", "/"], ids=["archive", "control-root"])
def test_write_below_a_replaced_directory_does_not_change_the_moved_one(cluster, subtree, operation):
    """Only the intact journal records the move and the second /scratch/run. No object is damaged."""
    with cluster.mount_client() as client:
        client.make_directories("/scratch/run")
        client.make_directories("/archive")
        client.write_file("/scratch/run/result", b"run 1")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.rename("/scratch/run", "/archive/run1")
    client.make_directories("/scratch/run")
    client.write_file("/scratch/run/result", b"run 2")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)

    expected_contents = {"/archive/run1/result": b"run 1", "/scratch/run/result": b"run 2"}
    with Mount(cluster, "--read-write") as mount:
        try:
            if operation == "rewrite":
                (mount / "scratch/run/result").write_bytes(b"run 3")
                expected_contents["/scratch/run/result"] = b"run 3"
            else:
                (mount / "scratch/run/result").unlink()
                del expected_contents["/scratch/run/result"]
        except OSError as error:
            # The old view of the new directory has no dirfrag.
            assert error.errno in (errno.EROFS, errno.EIO) and subtree != "/"
    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    contents = {path: entry.content for path, entry in tree.items() if not entry.is_directory}
    assert contents == expected_contents
