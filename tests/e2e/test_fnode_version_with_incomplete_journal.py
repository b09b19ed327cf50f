"""A clock offset must not make a later rank's fnode count as damaged if the journal records the export."""

import pytest

from harness import damage
from harness.objects import read_object
from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_clock_offset import mount_client_with_offset, with_offsets
from test_fnode_version_with_clock_offset import DIRECTORY, flush_removals, split_and_merge_directory


@with_offsets
@pytest.mark.parametrize("history", ["reset", "lost-entry"])
def test_link_that_a_later_rank_has_removed_stays_removed(start_cluster, history, offset_seconds):
    cluster = start_cluster(ranks=2, conf={"mds_bal_merge_size": 0})
    with cluster.mount_client() as client:
        client.make_directories(DIRECTORY)
        client.make_directories("/other")
        client.write_file(f"{DIRECTORY}/input", b"input")
        inode = client.get_inode(DIRECTORY)
    cluster.flush_journals()
    if history == "reset":
        cluster.fail_flushed_filesystem()
        cluster.reset_journal()
        cluster.replay_journals()
    with mount_client_with_offset(cluster, offset_seconds) as client:
        client.symlink("unrelated-target", "/other/link")
        client.write_file(f"{DIRECTORY}/result", b"result")
        client.link(f"{DIRECTORY}/input", f"{DIRECTORY}/hard-link")
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/project", 1)
        split_and_merge_directory(cluster, 1, inode)
        client.unlink(f"{DIRECTORY}/hard-link")
    expected = cluster.snapshot_tree("/project")
    wait_until(lambda: flush_removals(cluster, 1, inode), "rank 1 has stored the removal", interval=0.3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if history == "lost-entry":
        name = damage.list_journal_objects(cluster, 0)[1]
        offset = read_object(cluster.open_pool(cluster.metadata_pool), name).index(b"unrelated-target")
        damage.overwrite_object(cluster, name, offset, 64)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree("/project"), expected)
