"""The scan waits for an unfound object. The files that `mark_unfound_lost` then damages need a finding."""

import pytest

from cases import stop_flushed
from cases.data import create_directory
from harness.objects import format_object_name, read_object
from harness.pgs import mark_unfound_lost, query_pg, stop_osd
from harness.process import wait_until
from test_unfound_after_scan import CURRENT_OSD, OUTDATED_OSD

OBJECT_SIZE = 65536


def create_unfound_objects(start_cluster, includes_first_object=True, manager=False):
    """Returns the cluster, and the PG in which object 0 of /files/small and 1 of /files/large are unfound."""
    conf = {"osd_pool_default_min_size": 1, "mgr_stats_period": 1, "mgr_tick_period": 1}
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=manager, conf=conf)
    client = cluster.mount_client()
    create_directory(client, "/files", f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}")
    client.write_file("/files/small", b"content")
    client.write_file("/files/large", b"x" * 3 * OBJECT_SIZE)
    tree = stop_flushed(cluster, client)
    names = [
        format_object_name(tree["/files/small"].inode),
        format_object_name(tree["/files/large"].inode, 1),
    ]
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=names[0])["pgid"]
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    stop_osd(cluster, OUTDATED_OSD)
    pool = cluster.open_pool(cluster.data_pool)
    if not includes_first_object:
        pool.remove_object(names.pop(0))  # An earlier loss, which tells the PG's lost objects from holes.
    for name in names:
        pool.write(name, read_object(pool, name))
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    stop_osd(cluster, CURRENT_OSD)
    cluster.run_monitor_command("osd lost", id=CURRENT_OSD, yes_i_really_mean_it=True)
    cluster.run_monitor_command("osd unset", key="norecover")
    wait_until(lambda: "unfound" in query_pg(cluster, pg_id)["state"], "objects are unfound", interval=0.5)
    return cluster, pg_id


@pytest.mark.parametrize("is_scanning", [True, False], ids=["scanning", "control"])
def test_every_file_with_a_deleted_object_has_a_finding(start_cluster, is_scanning):
    cluster, pg_id = create_unfound_objects(start_cluster)
    if is_scanning:
        command = cluster.start_nsrebuild("plan")
        wait_until(lambda: f"PG {pg_id}" in command.log_path.read_text(), "the scan waits for the PG")
    mark_unfound_lost(cluster, pg_id, "delete")
    if is_scanning:
        command.wait(timeout=120)
        print(command.log_path.read_text())
    cluster.recover_filesystem()
    reported = {record["path"] for record in cluster.read_audit_log() if record["code"].startswith("data-")}
    assert reported == {"/files/small", "/files/large"}


@pytest.mark.parametrize("manager", [True, False], ids=["manager", "no_manager"])
def test_deletion_of_an_object_that_the_scan_only_lists_has_a_finding(start_cluster, manager):
    cluster, pg_id = create_unfound_objects(start_cluster, includes_first_object=False, manager=manager)
    if manager:
        wait_until(
            lambda: "OBJECT_UNFOUND" in cluster.run_monitor_command("health")["checks"],
            "the monitors know of the unfound object",
        )
    command = cluster.start_nsrebuild("plan")
    wait_until(
        lambda: command.poll() is not None or f"PG {pg_id}" in command.log_path.read_text(),
        "the command waits for the PG or ends",
    )
    mark_unfound_lost(cluster, pg_id, "delete")
    command.wait(timeout=120)
    cluster.recover_filesystem()
    reported = {record["path"] for record in cluster.read_audit_log() if record["code"].startswith("data-")}
    assert reported == {"/files/small", "/files/large"}
