"""Journals that are divided among tasks give the tree of the MDS's own replay, also after a takeover."""

import random

import pytest

from harness import faults
from harness.scenario import replay_without_dentry_check
from harness.tree import assert_trees_equal, exclude_subtree
from harness.workload import create_pinned_roots

# Each rank journals about 80 MB.
ROUND_COUNT, PADDING_COUNT, XATTR_BYTES = 130, 20, 30_000
CONF = {"mds_log_max_segments": 4096}


def fill_journals(filesystem):
    generator = random.Random(0)
    for index in range(ROUND_COUNT):
        for rank in (0, 1):
            directory, other_root = f"/r{rank}/d{index}", f"/r{1 - rank}"
            filesystem.make_directories(directory)
            for name in ("kept", "moved", "deleted"):
                filesystem.write_file(f"{directory}/{name}", name.encode())
            for _ in range(PADDING_COUNT):
                filesystem.setxattr(f"{directory}/kept", "user.data", generator.randbytes(XATTR_BYTES), 0)
            filesystem.rename(f"{directory}/moved", f"{other_root}/moved{index}")
            filesystem.unlink(f"{directory}/deleted")
    filesystem.sync_fs()


@pytest.mark.timeout(900)
def test_divided_journals_give_the_replayed_tree_after_a_takeover(start_cluster):
    cluster = start_cluster(ranks=2, conf=CONF)
    client = cluster.mount_client()
    client.timeout = 400
    create_pinned_roots(cluster, client)
    client.call_function(fill_journals)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.save_checkpoint()
    replay_without_dentry_check(cluster)
    replayed_tree = cluster.snapshot_tree()
    cluster.restore_checkpoint()
    cluster.fail_filesystem()

    process = faults.start_until_logged(cluster, "stage outline_journals accepts", "plan")
    process.kill()
    process.wait()
    cluster.recover_filesystem()

    stages = {stage["name"]: stage for stage in cluster.query_nsrebuild("status")["stages"]}
    # A task has a little over 8 MiB, so one journal alone gives at most 12.
    assert stages["scan_metablobs"]["task_count"] > 14
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), replayed_tree)
