"""`cleanup` refuses a repair that no MDS has served, also while a blocked MDS holds a rank."""

import pytest

from harness import damage, faults
from harness.process import suspend_process, wait_until
from harness.restore import create_entries

ALICE, GROUP = 1001, 2001


@pytest.mark.parametrize("holds_rank", [False, True], ids=["control-no-rank", "unresponsive-mds"])
def test_cleanup_refuses_a_repair_behind_the_interlock(cluster, holds_rank):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o700), ("/d/file", ALICE, GROUP, 0o600)])
        inode = client.get_inode("/d")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem("--keep-offline")
    cluster.read_audit_log()
    wait_until(lambda: cluster.run_monitor_command("fs dump")["standbys"], "a standby exists")
    for path in (cluster.directory / "run").glob("mds.*.pid"):
        suspend_process(int(path.read_text()))
    if holds_rank:
        cluster.start_replay()  # As an orchestrator does.
        wait_until(lambda: cluster.get_mds_map()["up"], "an MDS holds rank 0")

    result = cluster.run_nsrebuild("cleanup", expected_code=None)

    assert result.returncode == faults.EXIT_REFUSED, f"an unserved repair's job is deleted: {result.stdout}"
