"""A purged directory does not return because a peer's journal has a hard link's rename into it."""

import pytest

from harness import damage
from harness.objects import format_object_name, list_dirfrags
from harness.process import get_ceph_major_version, wait_until
from harness.tree import find_paths


@pytest.mark.parametrize("source_rank", [1, 0], ids=["peer", "control"])
def test_purged_directory_does_not_return(start_cluster, source_rank):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    for path in ("/source/other", "/staging", "/destination"):
        client.make_directories(path)
    cluster.pin_directory(client, "/source", source_rank)
    client.write_file("/file", b"data")
    client.link("/file", "/source/link")
    staging, destination = client.get_inode("/staging"), client.get_inode("/destination")
    client.sync_fs()
    cluster.flush_journals()

    client.rename("/source/link", "/staging/link")
    client.rename("/staging/link", "/destination/link")
    client.rmdir("/staging")
    client.sync_fs()
    client.unmount()

    def is_purged():
        cluster.flush_journals([0])
        if get_ceph_major_version() >= 18:
            # Ceph 18.2.7 keeps the stray directory while its dirfrag is cached.
            cluster.run_mds_command(0, "cache drop")
        return format_object_name(staging) not in list_dirfrags(cluster)

    wait_until(is_purged, "/staging is purged")
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, destination)
    cluster.recover_filesystem()
    assert not find_paths(cluster.snapshot_tree(), staging)
