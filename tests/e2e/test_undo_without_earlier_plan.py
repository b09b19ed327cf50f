"""The entries that a journal reset has discarded must stay discarded without the plan of an undone job."""

import pytest

from harness import damage
from harness.golden import STATE_POOL
from harness.tree import assert_trees_equal
from test_journal_leftovers_after_undo import supersede_discarded_updates


@pytest.mark.parametrize("history", ["other-state-pool", "lost-job-object", "control"])
def test_discarded_entries_revert_no_later_update(cluster, history):
    leftover_names = supersede_discarded_updates(cluster)
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, set(damage.list_journal_objects(cluster, 0)) - set(leftover_names))
    # The repair of this dentry makes the job write the dirfrag.
    damage.delete_dentry(cluster, expected["/project"].inode, "damaged")
    cluster.recover_filesystem("--keep-offline")
    cluster.run_nsrebuild("undo")
    if history == "lost-job-object":
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")

    cluster.recover_filesystem("--state-pool", "second" if history == "other-state-pool" else STATE_POOL)

    assert_trees_equal(cluster.snapshot_tree("/project"), expected, ("content", "mode"))
