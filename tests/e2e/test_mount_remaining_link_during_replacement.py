"""The hard link of a file whose other name the mount removed is readable while the next job scans."""

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize(
    "removed_name, remaining_name, is_replaced_twice",
    [("primary", "remote", False), ("primary", "remote", True), ("remote", "primary", False)],
    ids=["primary-removed", "replaced-twice", "control-remote-removed"],
)
def test_remaining_link_is_readable(cluster, removed_name, remaining_name, is_replaced_twice):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/primary", b"content")
        client.link("/project/primary", "/project/remote")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project" / removed_name).unlink()
        assert (mount / "project" / remaining_name).read_bytes() == b"content"
    if is_replaced_twice:
        cluster.run_nsrebuild("plan", "--yes", "--restart")
        with Mount(cluster, "--read-write") as mount:
            (mount / "other").touch()
    faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan", "--yes", "--restart")

    with Mount(cluster) as mount:
        assert (mount / "project" / remaining_name).read_bytes() == b"content"
