"""Hard links in a subvolume are in no global snap realm, which is safe only while it has its flag."""

import errno

import pytest

from harness import damage


@pytest.mark.parametrize(
    ("is_subvolume", "is_dentry_lost"),
    [(True, True), (True, False), (False, True)],
    ids=["rebuilt-subvolume", "control-intact-subvolume", "control-rebuilt-plain-directory"],
)
def test_later_snapshot_of_a_hard_link_is_refused_or_immutable(cluster, is_subvolume, is_dentry_lost):
    with cluster.mount_client() as client:
        for name in ("input", "output"):
            client.make_directories(f"/group/volume/{name}")
        if is_subvolume:
            client.setxattr("/group/volume", "ceph.dir.subvolume", b"1", 0)
        client.write_file("/group/volume/input/file", b"version 1")
        client.link("/group/volume/input/file", "/group/volume/output/link")
        group_inode = client.get_inode("/group")
    cluster.fail_flushed_filesystem()
    if is_dentry_lost:
        damage.delete_dirfrags(cluster, group_inode)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        try:
            client.mkdir("/group/volume/output/.snap/daily", 0o755)
        except OSError as error:
            assert is_subvolume and error.errno == errno.EPERM
            return
        client.write_file("/group/volume/output/link", b"version 2")
    with cluster.mount_client() as client:
        assert client.read_file("/group/volume/output/.snap/daily/link") == b"version 1"
