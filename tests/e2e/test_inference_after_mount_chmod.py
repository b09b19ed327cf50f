"""A user who closes a shared directory through the mount does not get a colleague's lost files."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.restore import create_entries, restore_attributes

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

USER, OTHER_USER, GROUP = 1001, 1002, 2001
PRIVATE_FILE = "/project/inbox/private"


@pytest.mark.parametrize(
    "changes_mode, options",
    [
        (True, ()),
        (False, ("--restart", "--infer-owners")),
        (True, ("--restart",)),
        (True, ("--restart", "--infer-owners")),
    ],
    ids=["control_without_restart", "control_without_chmod", "restart", "infer_owners"],
)
def test_directory_that_was_shared_at_the_failure_is_not_private(cluster, changes_mode, options):
    entries = [
        ("/project/", USER, GROUP, 0o2770),
        ("/project/inbox/", USER, GROUP, 0o3770),
        (PRIVATE_FILE, OTHER_USER, GROUP, 0o600),
    ]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        directory_inode = client.get_inode("/project/inbox")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project").chmod(0o700 if changes_mode else 0o2770)
    cluster.recover_filesystem(*options)
    if "--infer-owners" not in options:
        restore_attributes(cluster, "--infer")

    assert cluster.snapshot_tree()[PRIVATE_FILE].uid != USER, "a user owns a colleague's private file"


@pytest.mark.parametrize("changed_path", ["home/log", "other"])
def test_other_changes_leave_a_private_directory_private(cluster, changed_path):
    paths = ("/other/", "/home/", "/home/log", "/home/lost/", "/home/lost/own")
    with cluster.mount_client() as client:
        client.call_function(create_entries, [(path, USER, GROUP, 0o700) for path in paths])
        directory_inode = client.get_inode("/home/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / changed_path).chmod(0o750)
    output = cluster.recover_filesystem("--restart", "--infer-owners").stderr
    assert ("restore-attributes --infer" in output.partition("no owner is inferred")[2]) == (
        changed_path == "other"
    )
    if changed_path == "other":
        restore_attributes(cluster, "--infer")
    assert cluster.snapshot_tree()["/home/lost/own"].uid == USER
