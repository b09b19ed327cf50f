"""A mount's write in a directory whose chmod is lost does not hide that loss after a job's replacement."""

import os

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.restore import create_entries, restore_attributes, write_listing

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

USER, GROUP = 1001, 2001
SECRET_FILE = "/home/d/secret"


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
@pytest.mark.parametrize("source", ["listing", "backup"])
def test_file_below_a_lost_chmod_stays_closed(cluster, source, is_replaced):
    entries = [("/home/", USER, GROUP, 0o755), ("/home/d/", USER, GROUP, 0o755)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [*entries, (SECRET_FILE, USER, GROUP, 0o644)])
        cluster.flush_journals()
        client.chmod("/home", 0o700)
        client.write_file(SECRET_FILE, b"secret")
        client.sync_fs()
    tree = cluster.snapshot_tree()
    if source == "backup":
        cluster.run_nsrebuild("backup")
    argument = "latest" if source == "backup" else write_listing(cluster.directory / "listing.csv", tree)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    damage.delete_dirfrags(cluster, tree["/home/d"].inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/home")
    with Mount(cluster, "--read-write") as mount:
        (mount / "home/new").write_bytes(b"data")
        if source == "backup":
            os.utime(mount / "home", (1, 1))  # As `rsync -a` or `tar -x` do, it sets the directory's mtime.
    cluster.recover_filesystem(*["--restart"] * is_replaced)

    restore_attributes(cluster, f"--{source}", argument)

    tree = cluster.snapshot_tree()
    assert tree["/home"].mode == 0o755
    assert tree[SECRET_FILE].mode & 0o044 == 0, "everybody can read a file of a directory that was private"
