"""An unplanned dirfrag becomes unfound at the end of `publish --keep-offline`, and is deleted."""

import os
import signal

from harness import damage, faults
from harness.objects import format_object_name
from harness.pgs import mark_unfound_lost, query_pg, stop_osd
from harness.process import wait_until
from test_unfound_after_scan import CURRENT_OSD, OUTDATED_OSD

CONF = {"osd_pool_default_min_size": 1, "mgr_stats_period": 1, "mgr_tick_period": 1}


def test_deleted_unfound_dirfrag_makes_the_job_stale(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=CONF)
    with cluster.mount_client() as client:
        for directory in ("/lost", "/intact/nested"):
            client.make_directories(directory)
            client.write_file(f"{directory}/file", b"data")
        lost_inode, intact_inode = client.get_inode("/lost"), client.get_inode("/intact/nested")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, lost_inode)
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    cluster.run_nsrebuild("plan")
    command = faults.start_until_logged(cluster, "phase reopen:", "publish", "--yes", "--keep-offline")

    name = format_object_name(intact_inode)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object=name)["pgid"]
    stop_osd(cluster, OUTDATED_OSD)
    pool = cluster.open_pool(cluster.metadata_pool)
    pool.set_xattr(name, "parent", pool.get_xattr(name, "parent"))
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    stop_osd(cluster, CURRENT_OSD)
    cluster.run_monitor_command("osd lost", id=CURRENT_OSD, yes_i_really_mean_it=True)
    cluster.run_monitor_command("osd unset", key="norecover")
    wait_until(lambda: "unfound" in query_pg(cluster, pg_id)["state"], "objects are unfound", interval=0.5)

    wait_until(
        lambda: "OBJECT_UNFOUND" in cluster.run_monitor_command("health")["checks"],
        "the monitors know of the unfound object",
    )
    os.kill(command.pid, signal.SIGCONT)
    wait_until(
        lambda: command.poll() is not None or "has unfound objects" in command.log_path.read_text(),
        "the command waits for the PG or ends",
    )
    assert command.poll() is None
    mark_unfound_lost(cluster, pg_id, "delete")

    assert command.wait(timeout=120) == faults.EXIT_REFUSED
    assert name in command.log_path.read_text()
    cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED)
