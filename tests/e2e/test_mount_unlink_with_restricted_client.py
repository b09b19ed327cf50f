"""A path-restricted client reads the hard link of a file whose other name the mount removed."""

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("uses_mount", [True, False], ids=["mount", "control-stock-client"])
def test_remaining_link_is_readable_with_a_path_restriction(start_cluster, uses_mount):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/project", "rw", "-o", keyring_path)
    with cluster.mount_client() as client:
        client.make_directories("/project/work")
        client.make_directories("/project/results")
        client.write_file("/project/work/file", b"content")
        client.link("/project/work/file", "/project/results/file")
    cluster.fail_flushed_filesystem()
    if uses_mount:
        cluster.run_nsrebuild("plan", "--yes")
        with Mount(cluster, "--read-write") as mount:
            (mount / "project/work/file").unlink()
        cluster.recover_filesystem()
    else:
        # This MDS has not cached the remote dentry, so the inode stays in a stray directory too.
        cluster.replay_journals()
        with cluster.mount_client() as client:
            client.unlink("/project/work/file")
        cluster.fail_flushed_filesystem()
        cluster.replay_journals()

    conf = {"id": "user", "keyring": str(keyring_path), "client_mountpoint": "/project"}
    with cluster.mount_client(conf) as client:
        assert client.read_file("/results/file") == b"content"
