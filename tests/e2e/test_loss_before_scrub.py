"""A data object is lost during the publication, and Ceph scrubs its PG before the publication ends.

`mark_unfound_lost` sets the PG's stats_invalid, for which Ceph starts a scrub at once. That clears the flag.
"""

import signal

from cases import stop_flushed
from cases.data import create_directory
from harness import damage, faults
from harness.findings import list_path_findings
from harness.objects import format_object_name, read_object
from harness.pgs import mark_unfound_lost, query_pg, stop_osd, wait_until_peered
from harness.process import wait_until
from test_unsafe_pools import SCRUB_CONF

OBJECT_SIZE = 65536
OUTDATED_OSD, CURRENT_OSD = 0, 1


def create_degraded_filesystem(start_cluster):
    """Only CURRENT_OSD has object 1 of /files/large."""
    conf = {"osd_pool_default_min_size": 1, **SCRUB_CONF}
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, device_access=True, conf=conf)
    client = cluster.mount_client()
    create_directory(client, "/files", f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}")
    client.write_file("/files/large", b"x" * 3 * OBJECT_SIZE)
    client.make_directories("/damaged")
    client.write_file("/damaged/file", b"data")
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/damaged"].inode)
    cluster.run_monitor_command("osd primary-affinity", id=OUTDATED_OSD, weight=0.0)
    stop_osd(cluster, OUTDATED_OSD)
    pool, name = cluster.open_pool(cluster.data_pool), format_object_name(tree["/files/large"].inode, 1)
    pool.write(name, read_object(pool, name))
    cluster.run_monitor_command("osd set", key="norecover")
    cluster.start_daemons(f"osd.{OUTDATED_OSD}")
    wait_until_peered(cluster)
    return cluster


def test_object_that_is_lost_during_the_publication_has_a_finding(start_cluster):
    cluster = create_degraded_filesystem(start_cluster)
    pg_id = f"{cluster.connect_rados().pool_lookup(cluster.data_pool)}.0"
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "recover", "--yes")
    stop_osd(cluster, CURRENT_OSD)
    wait_until_peered(cluster)
    cluster.run_monitor_command("osd lost", id=CURRENT_OSD, yes_i_really_mean_it=True)
    cluster.run_monitor_command("osd unset", key="norecover")
    mark_unfound_lost(cluster, pg_id, "delete")
    # It stands for a backfill to another OSD: Ceph scrubs only a clean PG.
    cluster.run_monitor_command(
        "osd pool set", pool=cluster.data_pool, var="size", val="1", yes_i_really_mean_it=True
    )
    wait_until(lambda: "clean" in query_pg(cluster, pg_id)["state"], f"PG {pg_id} is clean")
    wait_until(lambda: not query_pg(cluster, pg_id)["info"]["stats"]["stats_invalid"], "it is scrubbed")
    command.send_signal(signal.SIGCONT)
    exit_code = command.wait(timeout=180)
    if exit_code == faults.EXIT_REFUSED:
        cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/files/large").count(0) == OBJECT_SIZE
    codes = set(list_path_findings(cluster, "/files/large"))
    assert codes & {"data-missing", "data-uncertain"}, f"zeros without a finding after exit code {exit_code}"
