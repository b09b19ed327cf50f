"""The statistics of a split PG are estimates until its next scrub, so they prove no replica complete."""

import pytest

from harness import damage
from harness.objects import format_object_name
from harness.pgs import query_pg, wait_until_peered
from harness.process import wait_until
from harness.scan_paths import restrict_devices
from test_replica_copies import locate_object, restart_after_edits

CONTENT = bytes(range(256)) * (5 << 12)  # Two objects.


def split_pgs(cluster, pool):
    pg_count = 2 * cluster.run_monitor_command("osd pool get", pool=pool, var="pg_num")["pg_num"]
    cluster.run_monitor_command("osd pool set", pool=pool, var="pg_num", val=str(pg_count))
    wait_until(
        lambda: cluster.run_monitor_command("osd pool get", pool=pool, var="pgp_num")["pgp_num"] == pg_count,
        f"pool {pool} has {pg_count} PGs",
    )
    wait_until_peered(cluster)


@pytest.mark.parametrize("object_index", [0, 1], ids=["first_object", "last_object"])
def test_object_that_only_the_scanned_replica_lacks_is_kept(start_cluster, object_index):
    cluster = start_cluster(
        osds=2, replicas=2, pgs=1, manager=True, conf={"osd_scrub_invalid_stats": "false"}
    )
    cluster.run_monitor_command("osd primary-affinity", id=1, weight=0.0)
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", CONTENT)
        client.write_file("/lost/other", b"data")
        directory, file = client.get_inode("/lost"), client.get_inode("/lost/file")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    split_pgs(cluster, cluster.data_pool)
    name = format_object_name(file, object_index)
    pg_id, (_, replica) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, replica, [(name, "remove")], pool=cluster.data_pool)
    assert query_pg(cluster, pg_id)["info"]["stats"]["stats_invalid"]

    # As if the agent on the primary's host were dead.
    cluster.recover_filesystem(*restrict_devices(cluster, replica))
    sizes = {path: entry.size for path, entry in cluster.snapshot_tree().items()}
    assert sizes.get("/lost/file") == len(CONTENT), f"the scan has trusted an incomplete replica: {sizes}"
