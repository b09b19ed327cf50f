"""A filesystem's backup and export survive a new metadata pool, a lost root and the timers of others."""

from harness import damage
from harness.mds_map import recreate_mds_map
from harness.process import wait_until
from harness.restore import create_entries, get_ownership, lose_dirfrags

ALICE, GROUP = 1001, 2001
ENTRIES = [("/d/", ALICE, GROUP, 0o750), ("/d/file", ALICE, GROUP, 0o640)]


def create_backup(cluster, *options):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
    cluster.flush_journals()
    return cluster.query_nsrebuild("backup", *options)["id"]


def delete_pool(cluster, name):
    cluster.run_monitor_command("osd pool delete", pool=name, pool2=name, yes_i_really_really_mean_it=True)


def lose_metadata_pool(cluster):
    cluster.fail_flushed_filesystem()
    old_pool, cluster.metadata_pool = cluster.metadata_pool, "new_metadata"
    cluster.run_monitor_command("osd pool create", pool=cluster.metadata_pool, pg_num=8)
    recreate_mds_map(cluster)
    delete_pool(cluster, old_pool)


def assert_backup_applies(cluster):
    result = cluster.run_nsrebuild("restore-attributes", "--yes", "--backup", "latest", expected_code=None)
    assert result.returncode == 0, f"the filesystem's own backup is refused: {result.stderr}"
    assert get_ownership(cluster.snapshot_tree()["/d/file"]) == (ALICE, GROUP, 0o640)


def test_export_is_imported_after_the_loss_of_the_metadata_devices(cluster, tmp_path):
    create_backup(cluster, "--export", tmp_path / "export")
    delete_pool(cluster, "nsrebuild.cephfs.backups")
    lose_metadata_pool(cluster)
    cluster.recover_filesystem()
    result = cluster.run_nsrebuild("backup", "--import", tmp_path / "export", expected_code=None)
    assert result.returncode == 0, f"the filesystem's own export is refused: {result.stderr}"
    assert_backup_applies(cluster)


def test_keep_spares_the_backup_of_the_lost_metadata_pool(cluster):
    backup_id = create_backup(cluster)
    lose_metadata_pool(cluster)
    cluster.recover_filesystem()
    deleted_ids = cluster.query_nsrebuild("backup", "--keep", 1)["deleted_ids"]
    assert backup_id not in deleted_ids, "--keep has deleted the only backup from before the job"
    assert_backup_applies(cluster)


def test_successor_uses_the_backup_after_a_lost_root(cluster):
    create_backup(cluster)
    inode = cluster.snapshot_tree()["/d"].inode
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    damage.overwrite_journal(cluster, 0)
    damage.delete_objects(cluster, ["1.00000000.inode"])
    cluster.recover_filesystem("--keep-offline")
    cluster.reset_journal()  # Any outside write makes job 1 stale, and its writes stay.
    cluster.recover_filesystem()
    assert_backup_applies(cluster)


def test_timer_spares_the_backup_of_the_job(start_cluster):
    cluster = start_cluster(cephx=True)
    cluster.run_nsrebuild("create-keys", "--output-directory", cluster.directory)
    keyring_path = cluster.directory / "ceph.client.nsrebuild-backup.keyring"
    timer_options = ("--id", "nsrebuild-backup", "--keyring", keyring_path, "--keep", 1)
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o750), ("/d/file", ALICE, GROUP, 0o640)])
    cluster.flush_journals()
    backup_id = cluster.query_nsrebuild("backup", *timer_options)["id"]
    lose_dirfrags(cluster, ["/d"], "--state-pool", "other")

    result = cluster.run_nsrebuild("backup", *timer_options, expected_code=None)

    stored_ids = [row["id"] for row in cluster.query_nsrebuild("backup", "--list")["backups"]]
    assert backup_id in stored_ids, f"--keep has deleted the backup that job 1 needs: {result.stdout}"
    cluster.run_nsrebuild("restore-attributes", "--yes", "--backup", "latest")
    assert get_ownership(cluster.snapshot_tree()["/d/file"]) == (ALICE, GROUP, 0o640)


def add_filesystem(cluster, name):
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    for pool in (f"{name}_metadata", f"{name}_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs new", fs_name=name, metadata=f"{name}_metadata", data=f"{name}_data")
    own_name, cluster.filesystem_name = cluster.filesystem_name, name
    wait_until(cluster.get_active_daemons, f"filesystem {name} is active")
    cluster.filesystem_name = own_name


def test_export_does_not_replace_that_of_another_filesystem(cluster, tmp_path):
    add_filesystem(cluster, "other")
    path = tmp_path / "cephfs.backup"
    timer_options = ("--keep", 7, "--export", path)
    cluster.run_nsrebuild("backup", *timer_options)
    cluster.run_tool(cluster.program_path, "backup", "--fs", "other", *timer_options, expected_code=None)

    result = cluster.run_nsrebuild("backup", "--import", path, expected_code=None)

    assert result.returncode == 0, f"the filesystem has no export any more: {result.stderr}"
