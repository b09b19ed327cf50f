"""A job warns of each state pool that it cannot read, and does not access that of another filesystem."""

import pytest

from harness import faults
from harness.golden import STATE_POOL
from test_job_of_other_filesystem import create_mds_map


def test_default_state_pool_of_another_filesystem_is_not_read(start_cluster):
    cluster = start_cluster(cephx=True)
    cluster.fail_flushed_filesystem()
    for pool in ("other_metadata", "other_data", "nsrebuild.other", "spare"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=1)
    for pool in ("nsrebuild.other", "spare"):
        cluster.run_monitor_command("osd pool application enable", pool=pool, app="nsrebuild")
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    create_mds_map(cluster, "other", 2)
    own_pools = (cluster.metadata_pool, cluster.data_pool, "nsrebuild.cephfs")
    osd_capability = ", ".join(f"allow rwx pool={pool}" for pool in own_pools)

    messages = cluster.run_nsrebuild("plan", *cluster.create_key("own", "allow *", osd_capability)).stderr

    assert "the jobs in pool 'spare' are not read" in messages
    assert "nsrebuild.other" not in messages


@pytest.mark.parametrize("is_readable", [False, True], ids=["unreadable", "control"])
def test_job_stops_for_the_clients_of_a_plan_that_it_cannot_read(start_cluster, is_readable):
    cluster = start_cluster(cephx=True)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    pools = [cluster.metadata_pool, cluster.data_pool, "spare", *[STATE_POOL] * is_readable]
    key = cluster.create_key("own", "allow *", ", ".join(f"allow rwx pool={pool}" for pool in pools))
    options = ("--state-pool", "spare", *key)

    exit_code = 0 if is_readable else faults.EXIT_PAUSED
    result = cluster.recover_without_answer("--restart", *options, expected_code=exit_code)

    if not is_readable:
        assert f"pool '{STATE_POOL}'" in result.stderr.splitlines()[-1]
        cluster.recover_filesystem(*options, "--ambiguous-clients=blocklist")
    assert cluster.get_active_daemons()
