"""After a lost monitor store, a filesystem can get the id of another one that used the same state pool."""

import pytest

from harness import faults

STATE_POOL_OPTION = ("--state-pool", "shared")


@pytest.mark.parametrize("filesystem_id", [1, 2], ids=["reused-id", "control"])
def test_cleanup_refuses_the_job_of_another_filesystem(cluster, filesystem_id):
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem(*STATE_POOL_OPTION)
    cluster.fail_filesystem()
    cluster.run_monitor_command("fs rm", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    for name, new_id in (("other", filesystem_id), (cluster.filesystem_name, 3)):
        pools = {"metadata": f"{name}_metadata", "data": f"{name}_data"}
        cluster.run_monitor_command("fs new", fs_name=name, fscid=new_id, force=True, recover=True, **pools)

    cluster.filesystem_name = "other"
    cluster.run_nsrebuild(
        "cleanup", "--discard-audit-log", *STATE_POOL_OPTION, expected_code=faults.EXIT_REFUSED
    )
    for command in ("status", "audit"):
        result = cluster.run_nsrebuild(command, *STATE_POOL_OPTION, expected_code=faults.EXIT_REFUSED)
        assert ("is that of filesystem 'cephfs'" if filesystem_id == 1 else "has no job") in result.stderr

    cluster.filesystem_name = "cephfs"
    cluster.run_nsrebuild("audit", "--job", "1", *STATE_POOL_OPTION)
