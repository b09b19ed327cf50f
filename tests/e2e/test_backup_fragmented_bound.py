"""The export of a subtree does not make the new directories of a fragmented subtree below it look lost."""

import pytest

from harness.objects import list_inode_objects
from harness.process import wait_until

IS_EXPORTED = pytest.mark.parametrize("is_exported", [False, True], ids=["control", "exported"])


def create_directories(start_cluster, is_exported):
    """/p/q stays on rank 0. Its split stores the new dentries, and only the journal has their dirfrags."""
    cluster = start_cluster(ranks=2, conf={"mds_bal_merge_size": 0})
    with cluster.mount_client() as client:
        client.make_directories("/p/q")
        client.write_file("/p/q/file")
        cluster.pin_directory(client, "/p", 0)
        cluster.pin_directory(client, "/p/q", 0)
        cluster.flush_journals()
        for index in range(8):
            client.mkdir(f"/p/q/new{index}", 0o755)
        client.sync_fs()
        inode = client.get_inode("/p/q")
        cluster.run_mds_command(0, "dirfrag split", path="/p/q", frag="0/0", bits=1)
        wait_until(lambda: len(list_inode_objects(cluster, cluster.metadata_pool, inode)) == 3, "the split")
        if is_exported:
            cluster.pin_directory(client, "/p", 1)
        client.sync_fs()
    return cluster


@IS_EXPORTED
def test_backup_of_an_intact_filesystem_is_whole(start_cluster, is_exported):
    result = create_directories(start_cluster, is_exported).run_nsrebuild("backup", expected_code=None)
    assert result.returncode == 0, f"the backup reports damage: {result.stderr}"


@IS_EXPORTED
def test_plan_of_an_intact_filesystem_has_no_damage(start_cluster, is_exported):
    cluster = create_directories(start_cluster, is_exported)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    output = cluster.run_nsrebuild("plan").stdout
    assert "No damage" in output, f"the plan reports damage: {output}"
