"""`ceph health detail` names only some PGs with unfound objects. The job must notice those of its pools."""

import pytest

from cases import stop_flushed
from cases.data import create_directory
from harness import faults
from harness.findings import list_path_findings
from harness.objects import format_object_name, read_object
from harness.pgs import list_reported_pgs, mark_unfound_lost, query_pg, stop_osd, wait_until_peered
from harness.process import wait_until
from test_unfound_after_scan import CURRENT_OSD, OUTDATED_OSD, lose_dirfrag

OBJECT_SIZE = 65536
OTHER_POOL = "block"
OTHER_PG_COUNT = 8


def list_unfound_details(cluster):
    checks = cluster.run_monitor_command("health", detail="detail")["checks"]
    return [entry["message"] for entry in checks.get("OBJECT_UNFOUND", {}).get("detail", [])]


def count_degraded_pgs(cluster):
    checks = cluster.run_monitor_command("health")["checks"]
    return checks["PG_DEGRADED"]["summary"]["count"] if "PG_DEGRADED" in checks else 0


def create_missing_objects(cluster, has_earlier_loss=True):
    """OUTDATED_OSD lacks object 1 of /files/large, and all objects of OTHER_POOL. Returns the file's PG."""
    cluster.run_monitor_command("osd pool create", pool=OTHER_POOL, pg_num=OTHER_PG_COUNT)
    client = cluster.mount_client()
    create_directory(client, "/files", f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}")
    client.write_file("/files/small", b"content")
    client.write_file("/files/large", b"x" * 3 * OBJECT_SIZE)
    tree = stop_flushed(cluster, client)
    name = format_object_name(tree["/files/large"].inode, 1)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"]
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    stop_osd(cluster, OUTDATED_OSD)
    pool = cluster.open_pool(cluster.data_pool)
    if has_earlier_loss:  # It tells the PG's lost objects from holes.
        pool.remove_object(format_object_name(tree["/files/small"].inode))
    pool.write(name, read_object(pool, name))
    for index in range(8 * OTHER_PG_COUNT):
        cluster.open_pool(OTHER_POOL).write_full(f"image.{index}", b"data")
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    wait_until_peered(cluster)
    return pg_id


def lose_current_osd(cluster):
    stop_osd(cluster, CURRENT_OSD)
    cluster.run_monitor_command("osd lost", id=CURRENT_OSD, yes_i_really_mean_it=True)
    cluster.run_monitor_command("osd unset", key="norecover")
    expected_text = f"{8 * OTHER_PG_COUNT + 1}/"
    wait_until(
        lambda: cluster.run_monitor_command("health")["checks"]
        .get("OBJECT_UNFOUND", {"summary": {"message": ""}})["summary"]["message"]
        .startswith(expected_text),
        "the monitors count every unfound object",
        interval=0.5,
    )


def create_unfound_objects(cluster):
    pg_id = create_missing_objects(cluster)
    lose_current_osd(cluster)
    return pg_id


def assert_both_files_are_reported(cluster):
    reported = {record["path"] for record in cluster.read_audit_log() if record["code"].startswith("data-")}
    assert reported == {"/files/small", "/files/large"}


@pytest.mark.parametrize("max_detail_count", [1, 50], ids=["omitted", "control"])
def test_deletion_of_an_unfound_object_has_a_finding(start_cluster, max_detail_count):
    """With the default of 50, the same happens if over 50 PGs of other pools have unfound objects."""
    conf = {"osd_pool_default_min_size": 1, "mgr_stats_period": 1, "mgr_tick_period": 1}
    conf["mon_health_max_detail"] = max_detail_count
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=conf)
    pg_id = create_unfound_objects(cluster)
    print(list_unfound_details(cluster))
    command = cluster.start_nsrebuild("plan")
    wait_until(
        lambda: command.poll() is not None or f"PG {pg_id}" in command.log_path.read_text(),
        "the command waits for the PG or ends",
    )
    mark_unfound_lost(cluster, pg_id, "delete")
    command.wait(timeout=120)
    cluster.recover_filesystem()
    assert_both_files_are_reported(cluster)


def test_recovering_pg_that_the_details_omit_is_compared(start_cluster):
    conf = {"osd_pool_default_min_size": 1, "mgr_stats_period": 1, "mgr_tick_period": 1}
    conf["mon_health_max_detail"] = 1
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=conf)
    pg_id = create_missing_objects(cluster)
    wait_until(lambda: "recover" in list_reported_pgs(cluster)[pg_id]["state"], "ceph-mgr knows the state")
    wait_until(
        lambda: count_degraded_pgs(cluster) > OTHER_PG_COUNT,
        "the monitors count the degraded PGs",
    )
    cluster.run_nsrebuild("plan")
    lose_current_osd(cluster)
    mark_unfound_lost(cluster, pg_id, "delete")
    cluster.recover_filesystem()
    assert_both_files_are_reported(cluster)


@pytest.mark.parametrize("loses_first_object", [True, False], ids=["two-losses", "one-loss"])
def test_recovering_pg_is_compared_without_a_manager(start_cluster, loses_first_object):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    # The comparison of a lost object's copies would write to the PG. The job would then stat, and so recover,
    # the missing object.
    pg_id = create_missing_objects(cluster, has_earlier_loss=False)
    # OUTDATED_OSD becomes the primary after the reads before the scan, which would recover the object.
    command = faults.start_until_logged(cluster, "no data object is unfound", "plan")
    for osd, weight in ((OUTDATED_OSD, 1.0), (CURRENT_OSD, 0.0)):
        cluster.run_monitor_command("osd primary-affinity", id=osd, weight=weight)
    wait_until(lambda: query_pg(cluster, pg_id)["acting"][0] == OUTDATED_OSD, "the primary has changed")
    faults.resume_until_exit(command)
    lose_dirfrag(cluster, pg_id, "delete")
    refusal = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
    assert "has removed object" in refusal and ".00000001 in pool" in refusal

    if loses_first_object:
        pool = cluster.open_pool(cluster.data_pool)
        (name,) = [item.key for item in pool.list_objects() if pool.read(item.key) == b"content"]
        pool.remove_object(name)
    # The next job would wait 30 s for an OSD that is only down.
    cluster.run_monitor_command("osd rm", ids=[str(CURRENT_OSD)])
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/files/large").count(0) == OBJECT_SIZE
    codes = list_path_findings(cluster, "/files/large")
    assert any(code.startswith("data-") for code in codes), "/files/large has no finding for its lost object"
    if loses_first_object:
        assert_both_files_are_reported(cluster)
