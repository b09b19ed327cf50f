"""The hard link of a file that a replaced job had begun to move is readable while the next job scans."""

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize(
    "subtree, is_planned",
    [("/source", False), ("/target", False), ("/source", True)],
    ids=["source-published", "target-published", "control-planned"],
)
def test_hard_link_of_moved_file_is_readable(cluster, subtree, is_planned):
    with cluster.mount_client() as client:
        for directory in ("/source", "/target", "/healthy"):
            client.make_directories(directory)
            client.write_file(f"{directory}/kept")
        client.write_file("/source/file", b"content")
        client.link("/source/file", "/healthy/link")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/file")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    # The write keeps the publication from being rolled back.
    with Mount(cluster, "--read-write") as mount:
        assert (mount / "healthy/link").read_bytes() == b"content"
        (mount / "healthy/new").write_bytes(b"new")
    process = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan", "--yes", "--restart")
    if is_planned:
        faults.resume_until_exit(process)

    # The link is read first, in a new mount.
    with Mount(cluster) as mount:
        assert (mount / "healthy/link").read_bytes() == b"content"
        assert (mount / "target/file").read_bytes() == b"content"
