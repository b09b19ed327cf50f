"""A path-restricted client reads the hard link of a file whose other name was removed."""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def remove_name(mount, history):
    if history == "mount-rename":
        (mount / "project/work/new").touch()
        (mount / "project/work/new").rename(mount / "project/work/file")
    elif history == "mount-renamed-ancestor":
        (mount / "project").rename(mount / "former")
        descriptor = os.open(mount / "former/work", os.O_RDONLY)
        (mount / "former").rename(mount / "project")
        os.unlink("file", dir_fd=descriptor)
        os.close(descriptor)
    else:
        (mount / "project/work/file").unlink()


@pytest.mark.parametrize(
    "history",
    ["mount", "mount-rename", "mount-renamed-ancestor", "mount-restart", "journaled", "control-stock-client"],
)
def test_remaining_link_is_readable_with_a_path_restriction(start_cluster, history):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/project", "rw", "-o", keyring_path)
    with cluster.mount_client() as client:
        client.make_directories("/project/work")
        client.make_directories("/project/results")
        client.write_file("/project/work/file", b"content")
        client.link("/project/work/file", "/project/results/file")
    cluster.fail_flushed_filesystem()
    if history.startswith("mount"):
        cluster.run_nsrebuild("plan", "--yes")
        with Mount(cluster, "--read-write") as mount:
            remove_name(mount, history)
        cluster.recover_filesystem(*(["--restart"] if history == "mount-restart" else []))
    else:
        # This MDS has not cached the remote dentry, so the inode stays in a stray directory too.
        cluster.replay_journals()
        with cluster.mount_client() as client:
            client.unlink("/project/work/file")
        if history == "journaled":
            cluster.crash_mds_daemons()
            cluster.fail_filesystem()
            cluster.recover_filesystem()
        else:
            cluster.fail_flushed_filesystem()
            cluster.replay_journals()

    conf = {"id": "user", "keyring": str(keyring_path), "client_mountpoint": "/project"}
    with cluster.mount_client(conf) as client:
        assert client.read_file("/results/file") == b"content"
