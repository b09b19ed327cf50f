"""The state pool of another filesystem does not stop a recovery with the runbook's keys."""

from harness.process import NSREBUILD
from test_job_of_other_filesystem import create_mds_map
from test_runbook import configure_keyrings, run_section


def test_undamaged_filesystem_is_reopened(start_cluster):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    cluster.fail_flushed_filesystem()
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=1)
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    create_mds_map(cluster, "other", 2)
    cluster.run_tool(NSREBUILD, "verify", "--fs", "other", "--state-pool", "spare", expected_code=None)
    assert "spare" in cluster.run_monitor_command("osd pool ls")
    run_section(cluster, "Create the keys")

    cluster.recover_filesystem("--id", "nsrebuild")

    assert cluster.get_active_daemons()
