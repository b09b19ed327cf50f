"""After a lost monitor store, a filesystem can get the id of another one that used the same state pool."""

import pytest

from harness import faults
from harness.mount import is_fuse_accessible

STATE_POOL_OPTION = ("--state-pool", "shared")


def create_mds_map(cluster, name, filesystem_id):
    pools = {"metadata": f"{name}_metadata", "data": f"{name}_data"}
    cluster.run_monitor_command(
        "fs new", fs_name=name, fscid=filesystem_id, force=True, recover=True, **pools
    )


def recover_and_remove_mds_map(cluster):
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem(*STATE_POOL_OPTION)
    cluster.fail_filesystem()
    cluster.run_monitor_command("fs rm", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")


@pytest.mark.parametrize("is_owner_recreated", [True, False], ids=["both-maps", "one-map"])
@pytest.mark.parametrize("filesystem_id", [1, 2], ids=["reused-id", "control"])
def test_cleanup_refuses_the_job_of_another_filesystem(cluster, filesystem_id, is_owner_recreated):
    recover_and_remove_mds_map(cluster)
    create_mds_map(cluster, "other", filesystem_id)
    if is_owner_recreated:
        create_mds_map(cluster, "cephfs", 3)

    cluster.filesystem_name = "other"
    cluster.run_nsrebuild(
        "cleanup", "--discard-audit-log", *STATE_POOL_OPTION, expected_code=faults.EXIT_REFUSED
    )
    for command in ("status", "audit"):
        result = cluster.run_nsrebuild(command, *STATE_POOL_OPTION, expected_code=faults.EXIT_REFUSED)
        assert ("is that of filesystem 'cephfs'" if filesystem_id == 1 else "has no job") in result.stderr

    if not is_owner_recreated:
        create_mds_map(cluster, "cephfs", 3)
    cluster.filesystem_name = "cephfs"
    cluster.run_nsrebuild("audit", "--job", "1", *STATE_POOL_OPTION)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_refuses_the_job_of_another_filesystem(cluster):
    recover_and_remove_mds_map(cluster)
    create_mds_map(cluster, "other", 1)
    cluster.filesystem_name = "other"
    mountpoint = cluster.directory / "mountpoint"
    mountpoint.mkdir()
    result = cluster.run_nsrebuild("mount", mountpoint, *STATE_POOL_OPTION, expected_code=faults.EXIT_REFUSED)
    assert "is that of filesystem 'cephfs'" in result.stderr


def test_filesystem_keeps_its_job_with_a_new_name_and_metadata_pool(cluster):
    recover_and_remove_mds_map(cluster)
    pools = {"metadata": "other_metadata", "data": cluster.data_pool}
    cluster.run_monitor_command("fs new", fs_name="renamed", fscid=1, force=True, recover=True, **pools)
    cluster.filesystem_name = "renamed"
    result = cluster.query_nsrebuild("cleanup", "--discard-audit-log", *STATE_POOL_OPTION)
    assert result["deleted_job"] == 1
