"""A journaled rename over a hard link is no damage, and the oracle rejects a doubt about it."""

import time

from cases import stop_unflushed
from harness.evidence import Evidence
from harness.false_doubts import FalseDoubtChecker
from harness.losses import LossChecker, read_findings
from harness.tree import assert_trees_equal
from harness.views import HEAD, HEAD_SNAP_ID, read_views


def test_rename_over_a_journaled_hard_link_needs_no_review(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"linked")
        client.write_file("/directory/replacement", b"renamed")
    cluster.flush_journals()
    client = cluster.mount_client()
    client.link("/directory/file", "/directory/link")
    client.rename("/directory/replacement", "/directory/link")
    tree = stop_unflushed(cluster, client)
    evidence = Evidence(cluster, [0], [HEAD_SNAP_ID])
    crash_time = time.time_ns()

    cluster.recover_filesystem()

    views = read_views(cluster)
    assert_trees_equal(views[HEAD].tree, tree)
    checker = FalseDoubtChecker(LossChecker(views, views, evidence, evidence, set(), crash_time))
    inode = hex(tree["/directory/file"].inode)
    false_doubt = {"code": "link-removed", "severity": "review", "inode": inode}
    assert checker.list_false_findings([false_doubt]) == [false_doubt]
    codes = {finding["code"] for finding in read_findings(cluster) if finding["inode"] == inode}
    assert "dentry-removed" in codes and "link-removed" not in codes, codes
