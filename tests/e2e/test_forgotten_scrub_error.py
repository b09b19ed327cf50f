"""Ceph drops the state `inconsistent` when a PG's primary changes, although the bad copy remains."""

from harness.faults import EXIT_REFUSED
from harness.pgs import list_reported_pgs
from harness.process import wait_until
from test_unsafe_pools import (
    SCRUB_CONF,
    assert_scrub_error_is_refused,
    create_tree,
    has_health_check,
    plan_before_scrub_error,
    remove_dentries_from_primary,
    repair_and_recover,
    restart_osd,
)


def run_shallow_scrub(cluster, pg_id):
    old_stamp = list_reported_pgs(cluster)[pg_id]["last_scrub_stamp"]

    # A request is dropped if it reaches an OSD that is no longer the primary.
    def request_scrub():
        if list_reported_pgs(cluster)[pg_id]["last_scrub_stamp"] > old_stamp:
            return True
        cluster.run_daemon_command("pg", "scrub", pg_id)
        return False

    wait_until(request_scrub, "the scrub has ended", interval=5)


def test_error_that_no_job_has_seen_is_refused(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, manager=True, conf=SCRUB_CONF)
    inode = create_tree(cluster)["/home"].inode
    mapping = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object=f"{inode:x}.00000000")
    # A PG without a known error needs no deep scrub.
    run_shallow_scrub(cluster, mapping["pgid"])
    cluster.run_nsrebuild("plan")
    pg_id, primary = remove_dentries_from_primary(cluster, inode, ["file1"])
    cluster.run_daemon_command("pg", "deep-scrub", pg_id)
    wait_until(lambda: has_health_check(cluster, "PG_DAMAGED"), "the monitors report the scrub error")
    restart_osd(cluster, primary)

    assert_scrub_error_is_refused(cluster, pg_id, "recover", "--yes", "--restart")
    assert_scrub_error_is_refused(cluster, pg_id, "publish", "--yes")


def test_refusal_of_a_job_outlives_a_clean_shallow_scrub(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, manager=True, conf=SCRUB_CONF)
    expected, pg_id, primary = plan_before_scrub_error(cluster)
    restart_osd(cluster, primary)
    run_shallow_scrub(cluster, pg_id)

    for options in ((), ("--state-pool", "spare")):
        assert_scrub_error_is_refused(cluster, pg_id, "recover", "--yes", "--restart", *options)
    repair_and_recover(cluster, expected, pg_id, primary)


def test_error_that_no_job_has_stored_outlives_a_clean_shallow_scrub(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=2, manager=True, conf=SCRUB_CONF)
    pg_id, primary = remove_dentries_from_primary(cluster, create_tree(cluster)["/home"].inode, ["file1"])
    cluster.run_daemon_command("pg", "deep-scrub", pg_id)
    wait_until(lambda: has_health_check(cluster, "PG_DAMAGED"), "the monitors report the scrub error")
    restart_osd(cluster, primary)
    run_shallow_scrub(cluster, pg_id)

    assert pg_id in cluster.run_nsrebuild("plan", expected_code=EXIT_REFUSED).stderr
