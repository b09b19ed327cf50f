"""A replica has a flipped bit in the RocksDB block with the onode of a dirfrag that the plan changes."""

import pytest

from harness import damage
from harness.devices import UNCOMPRESSED_CONF, restart_with_flipped_bit
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from test_damaged_tables import write_files
from test_replica_copies import locate_object, restart_after_edits
from test_uncounted_replica import split_pgs

DIRECTORY_COUNT = 400  # The OSD then reads that block only for this dirfrag and its neighbors.


@pytest.mark.parametrize("scan_path", ["auto", "agent"])
def test_plan_aborts_no_replica(start_cluster, scan_path):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, device_access=True, conf=UNCOMPRESSED_CONF)
    with cluster.mount_client() as client:
        client.call_function(write_files, {f"/d/x{index}": 1 for index in range(DIRECTORY_COUNT)})
        inode = client.get_inode("/d/x200")
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, inode, "sample-00000")
    name = format_object_name(inode)
    pg_id, (_, replica, _) = locate_object(cluster, name)
    value = cluster.open_pool(cluster.metadata_pool).get_xattr(name, "parent")
    restart_with_flipped_bit(cluster, replica, pg_id, value)
    cluster.expect_abort(f"osd.{replica}")
    result = cluster.run_nsrebuild("plan", "--scan-path", scan_path, expected_code=None)
    log = (cluster.directory / f"log/osd.{replica}.log").read_bytes()
    assert b"Caught signal (Aborted)" not in log, "the comparison of the replicas has aborted an OSD"
    assert result.returncode == 0, result.stderr
    (finding,) = (record for record in cluster.read_audit_log() if record["code"] == "replica-unreadable")
    assert finding["detail"].startswith(f"PG {pg_id}: the database of osd.{replica} is damaged")


def test_object_that_the_primary_lacks_is_refused_beside_a_damaged_replica(start_cluster):
    """The statistics of a split PG are estimates, so only the other replica's digests show the object."""
    conf = {**UNCOMPRESSED_CONF, "osd_scrub_invalid_stats": "false"}
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, device_access=True, conf=conf)
    with cluster.mount_client() as client:
        client.call_function(write_files, {f"/d/x{index}": 1 for index in range(DIRECTORY_COUNT)})
        names = [format_object_name(client.get_inode(f"/d/x{index}")) for index in range(200, 240)]
    cluster.fail_flushed_filesystem()
    cluster.run_monitor_command("osd pool set", pool=cluster.metadata_pool, var="pg_num_min", val="0")
    split_pgs(cluster, cluster.metadata_pool)
    pg_id, (primary, replica, _) = locate_object(cluster, names[0])
    absent_name = next(name for name in names[1:] if locate_object(cluster, name)[0] == pg_id)
    restart_after_edits(cluster, primary, [(absent_name, "remove")])
    value = cluster.open_pool(cluster.metadata_pool).get_xattr(names[0], "parent")
    restart_with_flipped_bit(cluster, replica, pg_id, value)
    refusal = cluster.run_nsrebuild("plan", expected_code=EXIT_REFUSED).stderr
    assert f"of {absent_name} in PG {pg_id}, " in refusal and "another OSD has none" in refusal
