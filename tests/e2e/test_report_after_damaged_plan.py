"""`report` works for a job that has replaced one whose plan is damaged."""

import pytest

from harness import damage, faults
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames

STATE_POOL = "nsrebuild.cephfs"


def damage_runs(cluster):
    pool = cluster.open_pool(STATE_POOL, "\x01")  # All namespaces.
    runs = [(entry.nspace, entry.key) for entry in pool.list_objects() if entry.key.startswith("run.")]
    assert runs
    for namespace, name in runs:
        pool = cluster.open_pool(STATE_POOL, namespace)
        pool.write_full(name, damage.make_garbage(pool.stat(name)[0]))


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control-intact"])
def test_report_is_written_after_the_remedy_for_a_damaged_plan(cluster, tmp_path, is_damaged):
    create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/source")
    if is_damaged:
        damage_runs(cluster)
        cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_FAILURE)
    cluster.recover_filesystem("--restart")

    cluster.run_nsrebuild("report", "--output", tmp_path / "report.html")
