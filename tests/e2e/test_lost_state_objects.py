"""After the loss of each kind of state object, `recover` or the option that it names repairs the tree.

test_lost_job_object.py covers `job` and `recovery_control`, and test_lost_mount_state.py the mount's objects.
"""

import re

import pytest
import rados

from harness import damage
from harness.checks import assert_usable
from harness.tree import DATA_FIELDS, assert_trees_equal

STATE_POOL = "nsrebuild.cephfs"
NAME_PATTERNS = {
    "runs": r"run\..*",
    "messages": r"(stage|inbox|mailbox)\..*",
    "commit_table": r"published\..*",
    "move_log": r"moves\..*",
    "claims": r"claimed\..*",
    "counter": r"fs1",
    "writer_registry": r"fs1\.(writers|watch)\d+",
    "state_pointer": r"state_pointer",
    "client_answer": r"client_answer",
    "log_reset": r"log_reset",
}


def create_damaged_filesystem(cluster):
    """Two dirfrags are lost, and only the journal has a rename. Returns the tree."""
    with cluster.mount_client() as client:
        for directory in ("/source", "/target", "/first/lost", "/second/lost"):
            client.make_directories(directory)
            client.write_file(f"{directory}/file", directory.encode())
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/moved")
        client.sync_fs()
        tree = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, tree["/first/lost"].inode, tree["/second/lost"].inode)
    return tree


@pytest.mark.parametrize("kind", NAME_PATTERNS)
def test_recovery_after_the_loss_of_state_objects(cluster, kind):
    expected = create_damaged_filesystem(cluster)
    cluster.run_nsrebuild("plan", "--ambiguous-clients", "ignore")
    extent = ("--keep-offline",) if kind == "log_reset" else ("--subtree", "/first")
    cluster.run_nsrebuild("publish", "--yes", *extent)
    pool = cluster.metadata_pool if kind == "state_pointer" else STATE_POOL
    entries = cluster.open_pool(pool, rados.LIBRADOS_ALL_NSPACES).list_objects()
    lost_entries = [entry for entry in entries if re.fullmatch(NAME_PATTERNS[kind], entry.key)]
    assert lost_entries
    for entry in lost_entries:
        cluster.open_pool(pool, entry.nspace).remove_object(entry.key)

    result = cluster.recover_filesystem(expected_code=None)
    if result.returncode != 0:
        assert "--restart" in result.stderr.splitlines()[-1]
        cluster.recover_filesystem("--restart")
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)
