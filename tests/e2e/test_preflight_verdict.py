"""`preflight` must exit with 3 if `recover` with the same key and options cannot start, else 0."""

from harness import damage

EXIT_REFUSED = 3
BACKUP_POOL = "nsrebuild.cephfs.backups"


def start_damaged_cluster(start_cluster, **parameters):
    cluster = start_cluster(**parameters)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        directory_inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    return cluster


def assert_preflight_predicts_recovery(cluster, *options):
    preflight = cluster.run_nsrebuild("preflight", "--threads", 1, *options, expected_code=None)
    recovery = cluster.run_nsrebuild("recover", "--yes", "--keep-offline", *options, expected_code=None)
    expected_code = 0 if recovery.returncode == 0 else EXIT_REFUSED
    assert preflight.returncode == expected_code, f"preflight: {preflight.stderr}\nrecover: {recovery.stderr}"


def set_pg_limit(cluster, pgs_per_osd):
    """The filesystem has 16 PGs."""
    cluster.run_tool("ceph", "tell", "mon.0", "config", "set", "mon_max_pg_per_osd", pgs_per_osd)


def test_pg_limit_leaves_no_pg_for_the_state_pool(start_cluster):
    cluster = start_damaged_cluster(start_cluster)
    set_pg_limit(cluster, 1)
    assert_preflight_predicts_recovery(cluster)


def test_control_pg_limit_leaves_enough_pgs(start_cluster):
    cluster = start_damaged_cluster(start_cluster)
    set_pg_limit(cluster, 20)
    assert_preflight_predicts_recovery(cluster)


def create_operator_key(cluster, directory):
    cluster.run_nsrebuild("create-keys", "--output-directory", directory)
    return "--id", "nsrebuild", "--keyring", directory / "ceph.client.nsrebuild.keyring"


def test_key_may_not_use_the_pool_of_the_unfinished_job(start_cluster, tmp_path):
    cluster = start_damaged_cluster(start_cluster, cephx=True)
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline", "--state-pool", "first")
    assert_preflight_predicts_recovery(cluster, *create_operator_key(cluster, tmp_path))


def test_control_operator_key(start_cluster, tmp_path):
    cluster = start_damaged_cluster(start_cluster, cephx=True)
    assert_preflight_predicts_recovery(cluster, *create_operator_key(cluster, tmp_path))


def test_unfinished_job_in_another_state_pool(start_cluster):
    cluster = start_damaged_cluster(start_cluster)
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline", "--state-pool", "first")
    assert_preflight_predicts_recovery(cluster, "--state-pool", "second")


def test_key_may_not_create_the_state_pool(start_cluster):
    cluster = start_damaged_cluster(start_cluster, cephx=True)
    commands = ("auth get", "osd blocklist", "fs set", "fs fail", "mds repaired", "mds fail", "sessions")
    grants = ["allow r", "allow service log w", *(f"allow command '{command}'" for command in commands)]
    assert_preflight_predicts_recovery(cluster, *cluster.create_key("site", ", ".join(grants), "allow rw"))


def test_key_may_not_read_the_backup_pool(start_cluster):
    """`recover` only warns about it."""
    cluster = start_damaged_cluster(start_cluster, cephx=True)
    cluster.run_monitor_command("osd pool create", pool=BACKUP_POOL, pg_num=1)
    cluster.run_monitor_command("osd pool application enable", pool=BACKUP_POOL, app="nsrebuild")
    pools = (cluster.metadata_pool, cluster.data_pool, "nsrebuild.cephfs")
    osd_capability = ", ".join(f"allow rw pool={pool}" for pool in pools)
    assert_preflight_predicts_recovery(cluster, *cluster.create_key("site", "allow *", osd_capability))
