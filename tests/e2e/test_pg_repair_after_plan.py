"""`ceph pg repair` restores an object that the primary OSD lacked when the job scanned it."""

from harness import damage, faults
from harness.objects import format_object_name
from harness.pgs import query_pg, wait_until_reported_clean
from harness.process import wait_until
from test_replica_copies import locate_object, restart_after_edits
from test_unsafe_pools import SCRUB_CONF, has_health_check

OBJECT_SIZE = 4 << 20


def repair_pg_in_place(cluster, pg_id):
    """Unlike the runbook's procedure, it keeps the primary. Both replicas have the object."""

    def get_scrub_stamp():
        return query_pg(cluster, pg_id)["info"]["history"]["last_deep_scrub_stamp"]

    former_stamp = get_scrub_stamp()
    cluster.run_daemon_command("pg", "repair", pg_id)
    wait_until(lambda: get_scrub_stamp() != former_stamp, "the repair's scrub has ended", interval=0.5)
    wait_until(lambda: query_pg(cluster, pg_id)["state"] == "active+clean", "the object is recovered")
    wait_until_reported_clean(cluster)
    wait_until(lambda: not has_health_check(cluster, "PG_DAMAGED"), "the monitors report no scrub error")


def test_file_has_its_last_object_after_a_repair_between_plan_and_publish(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, conf=SCRUB_CONF, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/table", b"first")
        client.write_file("/project/table", b"last", OBJECT_SIZE)
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    name = format_object_name(tree["/project/table"].inode, 1)
    pg_id, (primary, *_) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], cluster.data_pool)
    wait_until_reported_clean(cluster)

    # Another application's write during the scan keeps the job from counting the PG's objects.
    command = faults.start_until_logged(
        cluster, faults.PHASE_LOG_LINES["resolve"], "plan", "--scan-path", "agent"
    )
    cluster.open_pool(cluster.data_pool, "other").write_full("object", b"data")
    faults.resume_until_exit(command)
    repair_pg_in_place(cluster, pg_id)
    refusal = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
    assert name in refusal
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/project/table"].size == OBJECT_SIZE + 4
