"""An export of the audit log writes nothing to the filesystem, so a concurrent `verify` has a result."""

import pytest

from harness import faults
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("other_command", ["audit", "status"], ids=["audit", "control"])
def test_verify_succeeds_after_the_mount_has_ended(cluster, other_command):
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "file").write_bytes(b"data")
    command = faults.start_until_logged(cluster, "accepts a commit", "verify")
    cluster.run_nsrebuild(other_command)
    faults.resume_until_exit(command)


def test_verify_has_no_result_if_a_later_mount_writes_and_ends_meanwhile(cluster):
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "first").write_bytes(b"data")
    command = faults.start_until_logged(cluster, "accepts a commit", "verify")
    with Mount(cluster, "--read-write") as mount:
        (mount / "second").write_bytes(b"data")
    faults.resume_until_exit(command, faults.EXIT_REFUSED)
