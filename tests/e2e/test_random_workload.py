"""Random workloads through a multi-rank MDS that crashes in mid-operation. `--seeds` selects the seeds.

The reference is the tree that the MDS's own journal replay makes of the same crashed cluster. A seed fixes
the operations and the damage, but not the instant of the crash: use --keep-failed to preserve a failure.
"""

import random
import time

import pytest

from harness import damage, objects
from harness.checks import assert_usable
from harness.evidence import Evidence, assert_tree_follows_evidence, read_content_digests
from harness.tree import assert_no_problems, assert_trees_equal, exclude_subtree
from harness.workload import FRAGMENTING_CONF, create_pinned_roots, run_workload


def run_until_crash(cluster, generator):
    client = cluster.mount_client()
    create_pinned_roots(cluster, client)
    for _ in range(generator.randint(2, 5)):
        ranks = range(cluster.rank_count)
        cluster.flush_journals([rank for rank in ranks if generator.random() < 0.7])
        client.call_function(run_workload, len(ranks), generator.random(), generator.randint(50, 250))
    client.start_function(run_workload, cluster.rank_count, generator.random(), 10**6)
    time.sleep(generator.uniform(0.05, 0.7))
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


def damage_journal(cluster, generator, rank, evidence):
    """Adds what remains of the journal to `evidence`."""
    fault = generator.choice(["none", "none", "header", "tail", "entries", "overwritten", "deleted"])
    print(f"journal of rank {rank}: {fault}")
    header, *entry_objects = damage.list_journal_objects(cluster, rank)
    pool = cluster.open_pool(cluster.metadata_pool)
    if fault == "tail":
        name = [name for name in entry_objects if pool.stat(name)[0] > 0][-1]
        pool.trunc(name, int(pool.stat(name)[0] * generator.uniform(0.7, 1)))
    elif fault == "header":
        damage.overwrite_object(cluster, header)
    elif fault in ("entries", "overwritten"):
        damage.overwrite_journal(cluster, rank, include_header=fault == "overwritten")
    elif fault == "deleted":
        damage.delete_journal(cluster, rank)
    if fault in ("none", "header", "tail"):
        evidence.add_journal(cluster, rank)


def damage_dirfrags(cluster, generator):
    probability = generator.choice([0.05, 0.2, 0.5, 1])
    print(f"each dirfrag is damaged with probability {probability}")
    for name in objects.list_dirfrags(cluster):
        if generator.random() >= probability:
            continue
        keys = sorted(objects.read_omap(cluster.open_pool(cluster.metadata_pool), name))
        if keys and generator.random() < 0.3:
            damage.set_omap_value(cluster, name, generator.choice(keys), generator.choice([None, b"corrupt"]))
        else:
            damage.delete_objects(cluster, [name])


def replay_without_dentry_check(cluster):
    """Ceph 16.2.15 checks a rollback's dentries before it has loaded the snap table, and rejects valid ones.

    The options are in the monitor's store, so restore_checkpoint enables the check for every later MDS.
    """
    for option in ("mds_abort_on_newly_corrupt_dentry", "mds_go_bad_corrupt_dentry"):
        cluster.run_monitor_command("config set", who="mds", name=option, value="false")
    cluster.replay_journals()


def read_tree_and_digests(cluster):
    with cluster.mount_client() as client:
        return client.snapshot_tree(), client.call_function(read_content_digests)


@pytest.mark.timeout(900)
def test_recovery_after_random_crash(start_cluster, workload_seed):
    generator = random.Random(workload_seed)
    cluster = start_cluster(ranks=generator.randint(2, 4), conf=FRAGMENTING_CONF)
    run_until_crash(cluster, generator)
    cluster.save_checkpoint()
    replay_without_dentry_check(cluster)
    replayed_tree, replayed_digests = read_tree_and_digests(cluster)

    print("recovering without damage")
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), replayed_tree)
    assert_usable(cluster)

    print("recovering with damage")
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    evidence = Evidence()
    for rank in range(cluster.rank_count):
        damage_journal(cluster, generator, rank, evidence)
    damage_dirfrags(cluster, generator)
    evidence.add_objects(cluster)
    cluster.recover_filesystem()
    tree, digests = read_tree_and_digests(cluster)
    assert_tree_follows_evidence(evidence, tree, {entry.inode for entry in replayed_tree.values()})
    # The objects differ from the replayed content if the crash interrupted a truncation.
    assert_no_problems(
        [
            f"{inode:x}"
            for inode in digests.keys() & replayed_digests.keys()
            if digests[inode] not in (replayed_digests[inode], evidence.content_digests.get(inode))
        ],
        "files with wrong content",
    )
    assert_usable(cluster)
