"""A job must take over the ambiguous clients of a plan in another filesystem's default state pool."""

import pytest

import test_ambiguous_client_of_replaced_job
from test_ambiguous_client_of_replaced_job import assert_reopening_fences_client, disconnect_client
from test_job_of_other_filesystem import create_mds_map

former_client = test_ambiguous_client_of_replaced_job.former_client


@pytest.mark.parametrize("state_pool", ["nsrebuild.other", "shared"], ids=["default-of-other", "control"])
def test_client_stays_ambiguous(cluster, former_client, state_pool):
    old_client, descriptor, _ = former_client
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=1)
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    create_mds_map(cluster, "other", 2)
    cluster.run_nsrebuild("plan", "--state-pool", state_pool)
    disconnect_client(cluster, old_client)
    cluster.run_nsrebuild("plan", "--restart")
    assert_reopening_fences_client(cluster, old_client, descriptor)
