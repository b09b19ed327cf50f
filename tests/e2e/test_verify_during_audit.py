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
