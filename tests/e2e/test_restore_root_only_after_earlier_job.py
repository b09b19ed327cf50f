"""A backup's `0:0 0700` is an inode's real state unless a job has lost that inode's attributes."""

import pytest

from harness.restore import create_entries, get_ownership, lose_dirfrags, restore_attributes

ALICE, GROUP = 1001, 2001
PATH = "/home/alice"


@pytest.mark.parametrize("has_earlier_job", [False, True], ids=["control", "earlier_job"])
def test_inference_does_not_replace_a_root_directory_of_the_backup(cluster, has_earlier_job):
    """The earlier job finds no damage, and is deleted. Root closes the home after it."""
    if has_earlier_job:
        cluster.fail_flushed_filesystem()
        cluster.recover_filesystem()
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")
    entries = [("/home/", 0, 0, 0o755), (f"{PATH}/", 0, 0, 0o700), (f"{PATH}/f", ALICE, GROUP, 0o644)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.setxattr(PATH, "user.reason", b"legal hold", 0)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    tree = lose_dirfrags(cluster, ["/home"])
    restore_attributes(cluster, "--backup", "latest", "--infer")
    entry = cluster.snapshot_tree()[PATH]
    assert (get_ownership(entry), entry.xattrs) == (
        (0, 0, 0o700),
        tree[PATH].xattrs,
    ), "a guess has replaced the backup's record"
