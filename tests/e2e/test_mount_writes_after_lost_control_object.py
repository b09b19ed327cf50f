"""The inodes that a mount has unlinked are evidence even if the job's control object is lost."""

import pytest

from harness import checks
from harness.mount import Mount, is_fuse_accessible, snapshot_directory
from harness.tree import assert_trees_equal

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_flushed", [True, False], ids=["stored", "journaled"])
@pytest.mark.parametrize("loses_object", [True, False], ids=["lost", "control"])
def test_replacement_keeps_unlinks_and_surviving_links(cluster, loses_object, is_flushed):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in ("primary", "deleted"):
            client.write_file(f"/project/{name}", b"data")
            client.chown(f"/project/{name}", 1001, 1001)
        client.link("/project/primary", "/project/link")
    if is_flushed:
        cluster.flush_journals()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/deleted").unlink()
        (mount / "project/primary").unlink()
        (mount / "project/link").chmod(0o600)
        with open(mount / "project/link", "ab") as file:
            file.write(b" and a secret")
        expected = snapshot_directory(mount.directory)
    if loses_object:
        cluster.open_pool("nsrebuild.cephfs", "fs1.job1").remove_object("recovery_control")
    cluster.recover_filesystem("--restart")
    tree = cluster.snapshot_tree()
    assert_trees_equal(tree, expected)
    checks.assert_link_counts(tree)
