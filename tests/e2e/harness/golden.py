"""What capture_golden_jobs.py and test_golden_jobs.py share: the cluster, the pools and the queries."""

from harness.process import wait_until

STATE_POOL = "nsrebuild.cephfs"
FILESYSTEM_POOLS = ("cephfs_metadata", "cephfs_data")
# A job applies only while the MDS map has the failure epoch that it recorded.
FAILURE_OSD_EPOCH = 60


def fail_at_fixed_epoch(cluster):
    """Stops the filesystem with the same MDS map in every cluster."""
    cluster.crash_mds_daemons()

    def advance_epoch():
        dump = cluster.run_monitor_command("osd dump")
        if dump["epoch"] >= FAILURE_OSD_EPOCH - 1:
            return True
        cluster.run_monitor_command("osd unset" if "noout" in dump["flags"] else "osd set", key="noout")
        return False

    wait_until(advance_epoch, f"the OSD map has epoch {FAILURE_OSD_EPOCH - 1}", interval=0)
    cluster.fail_filesystem()
    assert cluster.get_mds_map()["last_failure_osd_epoch"] == FAILURE_OSD_EPOCH


def import_state(cluster, directory):
    # A recorded client of the other cluster may have this connection's global id, which a job blocklists.
    cluster.disconnect_rados()
    for pool in FILESYSTEM_POOLS:
        cluster.run_tool("rados", "purge", pool, "--yes-i-really-really-mean-it")
    for path in directory.iterdir():
        if path.name != "answers.json":
            cluster.run_tool("rados", "--pool", path.name, "import", path)


def query_job(cluster, explained_paths):
    return {
        "status": cluster.query_nsrebuild("status"),
        "audit": cluster.read_audit_log(),
        "explain": {path: cluster.query_nsrebuild("explain", path) for path in explained_paths},
    }
