"""The scan reads a bad primary, whose OSD is replaced before an interrupted job digests the copies."""

from harness.faults import EXIT_REFUSED
from harness.pgs import list_pg_ids, query_pg, stop_osd, wait_until_peered
from harness.process import wait_until
from test_damaged_tables import write_files
from test_replica_scan import read_stage
from test_unsafe_pools import create_tree, remove_dentries_from_primary


def test_scan_of_a_replaced_primary_is_not_trusted(start_cluster):
    cluster = start_cluster(osds=4, replicas=3, pgs=1, device_access=True)
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/many": 900})
    _, primary = remove_dentries_from_primary(cluster, create_tree(cluster)["/home"].inode, ["link"])
    # The only thread reads the data PG for 30 s, and the digests wait for it.
    command = cluster.start_nsrebuild("plan", "--threads", 1, "--max-ops", 30)
    wait_until(lambda: "finished fence" in command.log_path.read_text(), "the fence ends")
    wait_until(lambda: read_stage(cluster, "scan").get("completed_task_count"), "the metadata PG is scanned")
    command.kill()
    command.wait()
    stop_osd(cluster, primary)
    cluster.run_monitor_command("osd out", ids=[str(primary)])
    wait_until_peered(cluster)
    for pg_id in list_pg_ids(cluster):
        wait_until(lambda: query_pg(cluster, pg_id)["state"] == "active+clean", f"PG {pg_id} is clean")

    result = cluster.recover_filesystem(expected_code=None)
    if result.returncode == EXIT_REFUSED:
        assert "the scan is incomplete" in result.stderr
        cluster.recover_filesystem("--restart")
    link_counts = [cluster.snapshot_tree("/home")[path].nlink for path in ("/home/file0", "/home/link")]
    assert link_counts == [2, 2], "the scan of the bad copy was published"
