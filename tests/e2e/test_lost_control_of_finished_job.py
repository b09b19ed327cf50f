"""The loss of a finished job's control object must not make its predecessor evidence in a later incident."""

import stat

import pytest

from harness import damage
from harness.faults import EXIT_REFUSED
from harness.golden import STATE_POOL
from harness.interrupted_jobs import write_through_mount
from harness.mount import is_fuse_accessible
from test_outdated_move_log import SECRET, list_findings
from test_uncommitted_move_target import create_moves_from_nonempty_directories


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("history", ["lost", "refused-undo-and-cleanup", "control"])
def test_earlier_owner_and_mode_do_not_return(cluster, history):
    tree = create_moves_from_nonempty_directories(cluster)
    write_through_mount(cluster, tree)
    cluster.recover_filesystem("--restart")
    if history == "refused-undo-and-cleanup":
        cluster.run_nsrebuild("undo", "--yes", expected_code=EXIT_REFUSED)
    if history != "control":
        cluster.open_pool(STATE_POOL, "fs1.job2").remove_object("recovery_control")
    if history == "refused-undo-and-cleanup":
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")
    with cluster.mount_client() as client:
        client.chown("/target/file", 3003, 3003)
        client.chmod("/target/file", 0o600)
        client.write_file("/target/file", SECRET)
        client.sync_fs()
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, tree["/target"].inode, "file")

    cluster.recover_filesystem("--ambiguous-clients=ignore")

    entry = cluster.snapshot_tree()["/target/file"]
    findings = list_findings(cluster, entry.inode)
    assert entry.content == SECRET
    assert (entry.uid, stat.S_IMODE(entry.mode)) in ((0, 0o600), (3003, 0o600)), findings
