"""A job warns of each state pool that it cannot read, and does not access that of another filesystem."""

import pytest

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
def test_client_check_names_a_plan_that_the_job_cannot_read(start_cluster, is_readable):
    cluster = start_cluster(cephx=True)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    pools = [cluster.metadata_pool, cluster.data_pool, "spare", *[STATE_POOL] * is_readable]
    key = cluster.create_key("own", "allow *", ", ".join(f"allow rwx pool={pool}" for pool in pools))
    options = ("--state-pool", "spare", *key)

    message = cluster.recover_without_answer("--restart", *options).stderr.splitlines()[-1]

    assert (f"pool '{STATE_POOL}'" in message) != is_readable
    cluster.recover_filesystem(*options, client_answer="blocklist")
    assert cluster.get_active_daemons()
