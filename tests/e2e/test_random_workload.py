"""Random workloads through a multi-rank MDS that crashes in mid-operation. `--seeds` selects the seeds.

The reference is the tree that the MDS's own journal replay makes of the same crashed cluster. A seed fixes
the operations and the damage, but not the instant of the crash: use --keep-failed to preserve a failure.
"""

import random
import time

import pytest

from harness import random_damage
from harness.checks import assert_usable
from harness.evidence import Evidence, list_placement_problems
from harness.guarantees import list_guessed_access, list_plan_corrections
from harness.scenario import replay_without_dentry_check
from harness.tree import assert_no_problems, assert_trees_equal, exclude_subtree
from harness.views import HEAD, compute_content_digest, read_views
from harness.workload import FRAGMENTING_CONF, TRIMMING_CONF, create_pinned_roots, run_workload


def run_until_crash(cluster, generator, is_trimming=False):
    client = cluster.mount_client()
    create_pinned_roots(cluster, client)
    for _ in range(generator.randint(2, 5)):
        ranks = range(cluster.rank_count)
        cluster.flush_journals([rank for rank in ranks if generator.random() < 0.7 and not is_trimming])
        client.call_function(run_workload, len(ranks), generator.random(), generator.randint(50, 250))
    if is_trimming:
        client.call_function(run_workload, len(ranks), generator.random(), 500)
        assert any(cluster.run_mds_command(rank, "perf dump")["mds_log"]["segtrm"] for rank in ranks)
    client.start_function(run_workload, cluster.rank_count, generator.random(), 10**6)
    time.sleep(generator.uniform(0.05, 0.7))
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


def assert_recovery_equals_replay(cluster, replayed_tree):
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert_no_problems(list_plan_corrections(cluster.read_audit_log()), "broken guarantees")
    assert_trees_equal(exclude_subtree(cluster.snapshot_tree()), replayed_tree)
    assert_usable(cluster)


@pytest.mark.timeout(900)
def test_recovery_after_crash_while_trimming(start_cluster, workload_seed):
    generator = random.Random(workload_seed)
    cluster = start_cluster(ranks=1 + workload_seed % 4, conf=FRAGMENTING_CONF | TRIMMING_CONF)
    run_until_crash(cluster, generator, is_trimming=True)
    cluster.save_checkpoint()
    replay_without_dentry_check(cluster)
    assert_recovery_equals_replay(cluster, cluster.snapshot_tree())


@pytest.mark.timeout(900)
def test_recovery_after_random_crash(start_cluster, workload_seed):
    generator = random.Random(workload_seed)
    cluster = start_cluster(ranks=generator.randint(2, 4), conf=FRAGMENTING_CONF)
    run_until_crash(cluster, generator)
    cluster.save_checkpoint()
    replay_without_dentry_check(cluster)
    replayed_tree, replayed_views = cluster.snapshot_tree(), read_views(cluster)

    print("recovering without damage")
    assert_recovery_equals_replay(cluster, replayed_tree)

    print("recovering with damage")
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    ranks = range(cluster.rank_count)
    snap_ids = [replayed_views[HEAD].snap_id]
    journal_ranks = [rank for rank in ranks if random_damage.damage_journal(cluster, generator, rank)]
    random_damage.damage_dirfrags(cluster, generator)
    evidence = Evidence(cluster, journal_ranks, snap_ids)
    cluster.recover_filesystem()
    views = read_views(cluster)
    assert_no_problems(list_placement_problems(evidence, views, replayed_views, False), "misplaced inodes")
    findings = cluster.read_audit_log()
    problems = list_plan_corrections(findings) + list_guessed_access(evidence, views, findings)
    assert_no_problems(problems, "broken guarantees")
    replayed_entries = {entry.inode: entry for entry in replayed_views[HEAD].tree.values() if entry.digest}
    for path, entry in views[HEAD].tree.items():
        if entry.digest and (expected := replayed_entries.get(entry.inode)):
            # The objects differ from the replayed content if the crash interrupted a truncation.
            content = evidence.assemble_content(entry.inode, views[HEAD].snap_id, expected.layout)
            assert entry.digest in (expected.digest, compute_content_digest(content)), path
    assert_usable(cluster)
