"""A deletion that only the purge queue of a rank outside the MDS map records is applied or reported."""

import pytest

from harness import damage
from harness.mds_map import recreate_mds_map
from harness.process import wait_until
from test_reset_rank_evidence import build_project


@pytest.mark.parametrize("is_map_lost", [True, False], ids=["recreated-map", "control"])
def test_deleted_file_does_not_return_without_a_finding(start_cluster, is_map_lost):
    cluster = start_cluster(ranks=2)
    build_project(cluster)
    cluster.run_mds_command(1, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        client.unlink("/project/file")

    def is_item_stored():
        counters = cluster.run_mds_command(1, "perf dump")["mds_cache"]
        return counters["strays_enqueued"] and not counters["num_strays_enqueuing"]

    wait_until(is_item_stored, "rank 1 has queued the purge")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for rank in (0, 1):
        damage.delete_journal(cluster, rank)
    if is_map_lost:
        recreate_mds_map(cluster)
    cluster.recover_filesystem()
    reported_paths = {record.get("path") for record in cluster.read_audit_log()}
    assert "/project/file" not in cluster.snapshot_tree() or "/project/file" in reported_paths
