"""A primary that lacks a data object is refused, also if a replica's host has scanned its PG."""

from harness import damage
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from test_replica_copies import locate_object, restart_after_edits
from test_replica_scan import restrict_devices


def test_object_that_only_the_primary_lacks_is_noticed(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=1)
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", b"data")
        directory, file = client.get_inode("/lost"), client.get_inode("/lost/file")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    name = format_object_name(file)
    pg_id, (primary, *replicas) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], pool=cluster.data_pool)

    # As if the agent on the primary's host were dead.
    result = cluster.recover_filesystem(*restrict_devices(cluster, *replicas), expected_code=EXIT_REFUSED)
    assert f"copies differ. Repair the PGs {pg_id};" in result.stderr
