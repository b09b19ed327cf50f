"""A user does not get a colleague's lost file after the mount has removed the colleague's name of it."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.restore import create_entries, restore_attributes

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

USER, OTHER_USER, GROUP = 1001, 1002, 2001
LOST_FILE = "/user/lost/file"


@pytest.mark.parametrize(
    "options",
    [(), ("--restart",), ("--restart", "--infer-owners")],
    ids=["control", "restart", "infer_owners"],
)
def test_file_that_had_a_name_elsewhere_stays_closed(cluster, options):
    entries = [("/user/", USER, GROUP, 0o700), ("/user/lost/", USER, GROUP, 0o700)]
    entries += [("/other/", OTHER_USER, GROUP, 0o700), (LOST_FILE, OTHER_USER, GROUP, 0o600)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.link(LOST_FILE, "/other/file")
        directory_inode = client.get_inode("/user/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    damage.overwrite_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "other/file").unlink()
    cluster.recover_filesystem(*options)
    if "--infer-owners" not in options:
        restore_attributes(cluster, "--infer")

    assert cluster.snapshot_tree()[LOST_FILE].uid != USER, "a user owns a colleague's private file"
