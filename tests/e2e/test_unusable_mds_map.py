"""MDS maps under which the monitors give some rank to no daemon."""

import re

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.mds_map import set_rank_count
from harness.objects import read_namespace_versions
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_clean_stop import take_filesystem_down
from test_mds_map import crash_with_unflushed_renames


@pytest.mark.parametrize(
    "removed_ranks, earlier_command",
    [((1,), None), ((0, 1), ("plan",)), ((1,), ("recover", "--yes", "--keep-offline"))],
    ids=["before-the-job", "after-the-plan", "after-the-repair"],
)
def test_rank_removed_from_the_failed_set_is_refused_with_a_step_that_works(
    start_cluster, removed_ranks, earlier_command
):
    cluster = start_cluster(ranks=2)
    expected = crash_with_unflushed_renames(cluster)
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, expected["/rank1/nested"].inode)
    if earlier_command:
        cluster.run_nsrebuild(*earlier_command)
    for rank in removed_ranks:
        cluster.run_tool("ceph", "mds", "rmfailed", f"cephfs:{rank}", "--yes-i-really-mean-it")
    versions = read_namespace_versions(cluster)

    message = cluster.recover_filesystem(expected_code=faults.EXIT_REFUSED).stderr.splitlines()[-1]

    assert f"rank {removed_ranks[0]} " in message and read_namespace_versions(cluster) == versions
    cluster.stop_daemons("mds")
    for command in re.findall(r"`(ceph [^`]+)`", message):
        cluster.run_tool(*command.split())
    cluster.start_daemons("mds")
    cluster.recover_filesystem()
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected, DATA_FIELDS)


@pytest.mark.parametrize("is_stopped_cleanly", [False, True], ids=["failed-rank", "stopped-rank"])
def test_wait_names_the_feature_that_the_standbys_lack(cluster, is_stopped_cleanly):
    if is_stopped_cleanly:
        take_filesystem_down(cluster)
    cluster.fail_filesystem()
    cluster.run_tool("ceph", "fs", "compat", "cephfs", "add_incompat", 63, "later format")

    command = cluster.start_nsrebuild("recover", "--yes")

    expected_text = "no standby supports the filesystem's features: 63 (later format)"
    wait_until(lambda: expected_text in command.log_path.read_text(), "the command names the feature")
    assert command.poll() is None and not cluster.get_mds_map()["up"]
    cluster.run_tool("ceph", "fs", "compat", "cephfs", "rm_incompat", 63)
    faults.resume_until_exit(command)
