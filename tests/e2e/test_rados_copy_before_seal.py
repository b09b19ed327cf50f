"""The operator restores a lost data object between the scan and the seal.

The operator's key may not query an OSD, so the counters of the PGs come from ceph-mgr.
"""

import signal

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.pgs import list_reported_pgs, query_pg
from harness.process import wait_until
from test_rados_copy import SAVED_POOL, copy_object
from test_runbook import configure_keyrings, run_section

OPERATOR_OPTIONS = ("--id", "nsrebuild")


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["resumed", "running"])
def test_write_by_rados_cp_is_noticed_before_the_seal(start_cluster, is_interrupted):
    """The reports of the OSDs to ceph-mgr are late."""
    conf = {"ms_inject_delay_type": "osd", "ms_inject_delay_max": 10_000_000}
    cluster = start_cluster(osds=3, replicas=3, device_access=True, cephx=True, manager=True, conf=conf)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/other", b"other")
        client.write_file("/project/restored", b"restored")
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    configure_keyrings(cluster)
    run_section(cluster, "Create the keys")
    name = format_object_name(tree["/project/restored"].inode)
    cluster.run_monitor_command("osd pool create", pool=SAVED_POOL, pg_num=1)
    copy_object(cluster, name, cluster.data_pool, SAVED_POOL)
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)
    pg_id = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"]

    def has_current_report():
        reported = list_reported_pgs(cluster).get(pg_id, {}).get("stat_sum", {})
        current = query_pg(cluster, pg_id)["info"]["stats"]["stat_sum"]
        return all(reported.get(key) == current[key] for key in ("num_objects", "num_write"))

    wait_until(has_current_report, "ceph-mgr has the PG's writes", interval=0.5)
    command = faults.start_until_logged(cluster, "stage scan_journals accepts", "plan", *OPERATOR_OPTIONS)
    if is_interrupted:
        command.kill()
        command.wait()
    cluster.run_daemon_command("tell", "mgr", "config", "set", "ms_inject_delay_probability", 1)
    copy_object(cluster, name, SAVED_POOL, cluster.data_pool)

    if is_interrupted:
        command = cluster.start_nsrebuild("plan", *OPERATOR_OPTIONS)
    command.send_signal(signal.SIGCONT)
    assert command.wait(timeout=300) in (0, faults.EXIT_REFUSED)  # A stale job may be replaced at once.
    assert "another program has written" in command.log_path.read_text(), "the plan omits the restored object"
