"""A hard link in an unpublished directory must refuse writes, also if its primary dentry is published."""

import errno

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize(
    "subtrees", [["/backup"], [], ["/backup", "/work"]], ids=["backup", "control-none", "control-both"]
)
def test_write_to_a_replaced_hard_link_does_not_change_its_former_inode(cluster, subtrees):
    """Only the intact journal records that a rename replaced /work/data. No object is damaged."""
    client = cluster.mount_client()
    client.make_directories("/backup")
    client.make_directories("/work")
    client.write_file("/backup/data", b"version 1")
    client.link("/backup/data", "/work/data")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/work/data.tmp", b"version 2")
    client.rename("/work/data.tmp", "/work/data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    for subtree in subtrees:
        cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)

    expected_content = b"version 3"
    with Mount(cluster, "--read-write") as mount:
        try:
            (mount / "work/data").write_bytes(expected_content)
        except OSError as error:
            assert error.errno == errno.EROFS and "/work" not in subtrees
            expected_content = b"version 2"
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        contents = {path: client.read_file(path) for path in ("/backup/data", "/work/data")}
    assert contents == {"/backup/data": b"version 1", "/work/data": expected_content}
