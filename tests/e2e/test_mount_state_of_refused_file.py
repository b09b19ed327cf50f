"""The xattr user.nsrebuild.state of a file says that it accepts writes only if it does."""

import contextlib
import errno
import os

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def assert_state_matches_open(path, is_writable):
    if is_writable:
        path.open("ab").close()
    else:
        with pytest.raises(OSError) as raised:
            path.open("ab")
        assert raised.value.errno == errno.EROFS
    assert (os.getxattr(path, "user.nsrebuild.state") == b"It accepts writes.") == is_writable


@pytest.mark.parametrize("name", ["removed", "control"])
def test_state_of_a_hard_link_that_the_repaired_tree_lacks(cluster, name):
    with cluster.mount_client() as client:
        client.make_directories("/data")
        client.make_directories("/links")
        client.write_file("/data/file", b"data")
        client.link("/data/file", "/links/removed")
        client.link("/data/file", "/data/control")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/links/removed")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/data")

    with Mount(cluster, "--read-write") as mount:
        path = mount / ("links/removed" if name == "removed" else "data/control")
        assert_state_matches_open(path, is_writable=name == "control")


@pytest.mark.parametrize("holder", ["other-mount", "control"])
def test_state_on_a_mount_without_the_lease(cluster, holder):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()

    with contextlib.ExitStack() as stack:
        # Before a plan, neither mount takes the lease.
        first_mount, second_mount = (stack.enter_context(Mount(cluster, "--read-write")) for _ in range(2))
        cluster.run_nsrebuild("plan", "--yes")
        if holder == "other-mount":
            (first_mount / "file").open("ab").close()
        assert_state_matches_open(second_mount / "file", is_writable=holder == "control")
