"""A replica has a flipped bit in the RocksDB block with the onode of a dirfrag that the plan changes."""

import pytest

from harness import damage
from harness.devices import UNCOMPRESSED_CONF, restart_with_flipped_bit
from harness.objects import format_object_name
from test_damaged_tables import write_files
from test_replica_copies import locate_object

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
