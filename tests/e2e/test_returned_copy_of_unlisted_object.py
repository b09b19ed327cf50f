"""The primary of a data PG lacks an object, and the OSD that has it is down during `plan`."""

from harness import damage
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.pgs import stop_osd, wait_until_peered
from test_replica_copies import locate_object, restart_after_edits, start_osd

CONTENT = bytes(range(256)) * (5 << 12)  # Two objects.


def test_object_of_the_down_osd_is_not_ignored(start_cluster):
    cluster = start_cluster(
        osds=2, replicas=2, pgs=1, device_access=True, conf={"osd_pool_default_min_size": 1}
    )
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/sample", CONTENT)
        directory_inode, inode = client.get_inode("/lost"), client.get_inode("/lost/sample")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    name = format_object_name(inode, 1)
    _, (primary, replica) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], cluster.data_pool)
    stop_osd(cluster, replica)
    wait_until_peered(cluster)
    assert "the scan is incomplete" in cluster.run_nsrebuild("plan", expected_code=EXIT_REFUSED).stderr
    start_osd(cluster, replica)
    cluster.recover_filesystem(expected_code=EXIT_REFUSED)
