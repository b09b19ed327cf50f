"""The mount reads a deep unpublished directory after a partly published job was replaced."""

import subprocess

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

DEPTH = 24
LISTING_TIMEOUT = 30


@pytest.mark.parametrize("history", ["restart", "control-first-job"])
def test_deep_unpublished_directory_is_listed_within_the_timeout(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/urgent")
        client.make_directories("/d" * DEPTH + "/leaf")
    cluster.flush_journals()
    # Only the journal has these files, so the plan changes the entries of each directory.
    with cluster.mount_client() as client:
        for directory in ["/urgent", *("/d" * depth for depth in range(1, DEPTH + 1))]:
            client.write_file(f"{directory}/journaled")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/urgent")
    with Mount(cluster, "--read-write") as mount:
        (mount / "urgent/created").touch()  # It prevents the rollback of the job.
    if history == "restart":
        cluster.run_nsrebuild("plan", "--yes", "--restart")

    with Mount(cluster) as mount:
        # No signal ends a process whose request the mount is serving, so the mount must be killed first.
        listing = subprocess.Popen(["ls", mount / ("/d" * DEPTH)], stdout=subprocess.PIPE, text=True)
        assert listing.communicate(timeout=LISTING_TIMEOUT)[0].split() == ["leaf"]
