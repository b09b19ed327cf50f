"""Pools from which no right tree can be planned: a shared data pool, and an inconsistent PG."""

import json

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.client import Client
from harness.faults import EXIT_REFUSED
from harness.pgs import stop_osd, wait_until_reported_clean
from harness.process import NSREBUILD, wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_runbook import run_section

SCRUB_CONF = {"osd_max_scrubs": "1", "osd_scrub_load_threshold": "10000", "osd_scrub_backoff_ratio": "0"}


def create_tree(cluster):
    """Returns the tree, after failing the filesystem."""
    with cluster.mount_client() as client:
        client.make_directories("/home")
        for index in range(6):
            client.write_file(f"/home/file{index}", b"data%d" % index)
            client.chown(f"/home/file{index}", 1000 + index, 100)
        client.link("/home/file0", "/home/link")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    return expected


def assert_refused(cluster, *texts):
    """`recover` must refuse with each of `texts`, before it creates its state pool."""
    message = cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    assert all(text in message for text in texts), message
    assert "nsrebuild.cephfs" not in cluster.connect_rados().list_pools()


def create_other_filesystem(cluster, *options):
    cluster.run_tool("ceph", "osd", "pool", "create", "other_metadata", "4")
    command = ("fs", "new", "other", "other_metadata", cluster.data_pool, "--force")
    cluster.run_tool("ceph", *command, "--allow-dangerous-metadata-overlay", *options)


def wait_until_other_is_active(cluster):
    def list_states():
        daemons = cluster.run_monitor_command("fs get", fs_name="other")["mdsmap"]["info"]
        return [daemon["state"] for daemon in daemons.values()]

    wait_until(lambda: list_states() == ["up:active"], "the other filesystem is active")


def fail_other_filesystem(cluster):
    cluster.run_monitor_command("fs fail", fs_name="other", yes_i_really_mean_it=True)


@pytest.mark.parametrize("is_flushed", [True, False])
def test_filesystem_with_its_own_files_in_the_data_pool_is_refused(cluster, is_flushed):
    create_tree(cluster)
    create_other_filesystem(cluster)
    wait_until_other_is_active(cluster)
    with Client(cluster.conf_path, "other") as client:
        client.setxattr("/", "ceph.dir.layout.pool_namespace", b"other", 0)
        for index in range(6):
            client.write_file(f"/foreign{index}", b"foreign")
    if is_flushed:
        cluster.run_tool("ceph", "tell", "mds.other:0", "flush", "journal")
    assert_refused(cluster, "'other'", cluster.data_pool, "ceph fs fail other")
    fail_other_filesystem(cluster)
    assert_refused(cluster, "files of its own")


def test_other_filesystem_that_becomes_active_stops_the_job(cluster):
    expected = create_tree(cluster)
    damage.delete_dentry(cluster, 1, "home")
    cluster.run_nsrebuild("plan")
    create_other_filesystem(cluster)
    wait_until_other_is_active(cluster)
    contents = faults.hash_pool(cluster, cluster.metadata_pool)
    assert (
        "ceph fs fail other" in cluster.run_nsrebuild("publish", "--yes", expected_code=EXIT_REFUSED).stderr
    )
    assert faults.hash_pool(cluster, cluster.metadata_pool) == contents
    fail_other_filesystem(cluster)
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_failed_filesystem_with_the_same_files_does_not_stop_either_recovery(cluster):
    """Ceph's procedure for an alternate metadata pool."""
    expected = create_tree(cluster)
    create_other_filesystem(cluster, "--recover")
    for _ in range(2):
        cluster.run_tool(NSREBUILD, "recover", "--fs", "other", "--yes", "--ambiguous-clients", "ignore")
        with Client(cluster.conf_path, "other") as client:
            for index in range(1, 6):
                assert client.read_file(f"/home/file{index}") == b"data%d" % index
        fail_other_filesystem(cluster)
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster), expected)


def remove_dentries_from_primary(cluster, directory_inode, names):
    """Returns the PG and its primary OSD."""
    object_name = f"{directory_inode:x}.00000000"
    mapping = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object=object_name)
    socket_path = cluster.directory / "run" / f"osd.{mapping['acting_primary']}.asok"
    for name in names:
        cluster.run_tool(
            "ceph", "daemon", socket_path, "rmomapkey", cluster.metadata_pool, object_name, f"{name}_head"
        )
    return mapping["pgid"], mapping["acting_primary"]


def list_inconsistent_objects(cluster, pg_id):
    result = cluster.run_tool("rados", "list-inconsistent-obj", pg_id, expected_code=None)
    return json.loads(result.stdout)["inconsistents"] if result.returncode == 0 else []


def has_health_check(cluster, name):
    return name in cluster.run_monitor_command("health")["checks"]


def assert_scrub_error_is_refused(cluster, pg_id, *command):
    """A comparison of the copies would refuse too, but only after a scan."""
    refusal = cluster.run_nsrebuild(*command, expected_code=EXIT_REFUSED).stderr
    assert f"has inconsistent PGs ({pg_id})" in refusal and "primary-affinity" in refusal


def plan_before_scrub_error(cluster):
    """Returns the tree, the inconsistent PG and its primary OSD. `publish` has refused the plan."""
    expected = create_tree(cluster)
    cluster.run_nsrebuild("plan")
    pg_id, primary = remove_dentries_from_primary(cluster, expected["/home"].inode, ["file1", "link"])
    cluster.run_daemon_command("pg", "deep-scrub", pg_id)
    wait_until(lambda: has_health_check(cluster, "PG_DAMAGED"), "the monitors report the scrub error")
    assert_scrub_error_is_refused(cluster, pg_id, "publish", "--yes")
    return expected, pg_id, primary


def restart_osd(cluster, osd_id):
    """Returns when the monitors have seen the PGs without the OSD, and then with it."""
    stop_osd(cluster, osd_id)
    wait_until(lambda: has_health_check(cluster, "PG_DEGRADED"), "the PGs are degraded")
    cluster.start_daemons(f"osd.{osd_id}")
    wait_until_reported_clean(cluster)


def test_scrub_error_is_not_forgotten_after_a_restart_of_the_primary(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, manager=True, conf=SCRUB_CONF)
    expected, pg_id, primary = plan_before_scrub_error(cluster)
    restart_osd(cluster, primary)
    assert_scrub_error_is_refused(cluster, pg_id, "recover", "--yes", "--restart")
    repair_and_recover(cluster, expected, pg_id, primary)


def test_inconsistent_pg_is_refused_until_the_runbook_has_repaired_it(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, manager=True, conf=SCRUB_CONF)
    expected, pg_id, primary = plan_before_scrub_error(cluster)
    # After a replica's restart, the primary has no scrub results, and only the monitors know.
    restart_osd(cluster, (primary + 1) % 3)
    cluster.open_pool(cluster.metadata_pool).stat(f"{expected['/home'].inode:x}.00000000")
    assert has_health_check(cluster, "PG_DAMAGED")
    assert not list_inconsistent_objects(cluster, pg_id)
    assert_scrub_error_is_refused(cluster, pg_id, "recover", "--yes", "--restart")
    repair_and_recover(cluster, expected, pg_id, primary)


def repair_and_recover(cluster, expected, pg_id, primary):
    cluster.environment.update(PG=pg_id, BAD_OSD=str(primary))
    run_section(cluster, "After a scrub error")
    wait_until(lambda: not has_health_check(cluster, "PG_DAMAGED"), "the monitors report no scrub error")
    assert "--restart" in cluster.run_nsrebuild("publish", "--yes", expected_code=EXIT_REFUSED).stderr
    cluster.recover_filesystem("--restart")
    assert_trees_equal(assert_usable(cluster), expected)


def test_scrub_error_stops_a_job_that_has_published_a_subtree(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=SCRUB_CONF)
    with cluster.mount_client() as client:
        client.make_directories("/urgent")
        client.write_file("/urgent/file", b"data")
    tree = create_tree(cluster)
    damage.delete_dirfrags(cluster, tree["/urgent"].inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/urgent")
    pg_id, _ = remove_dentries_from_primary(cluster, tree["/home"].inode, ["file1"])
    cluster.run_daemon_command("pg", "deep-scrub", pg_id)
    wait_until(lambda: has_health_check(cluster, "PG_DAMAGED"), "the monitors report the scrub error")
    assert_scrub_error_is_refused(cluster, pg_id, "publish", "--yes")


def test_inconsistent_pg_is_refused_without_a_manager(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, conf=SCRUB_CONF)
    expected = create_tree(cluster)
    pg_id, _ = remove_dentries_from_primary(cluster, expected["/home"].inode, ["file1"])
    # `ceph pg deep-scrub` needs a manager.
    for command in ("deep_scrub", "scrub"):
        cluster.run_daemon_command("tell", pg_id, command)
    wait_until(lambda: list_inconsistent_objects(cluster, pg_id), "the scrub has found the error")
    assert_refused(cluster, pg_id)
