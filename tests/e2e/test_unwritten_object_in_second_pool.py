"""Sparse files in a second data pool whose backtraces were never written, and whose journal is then lost."""

import pytest

from cases import create_files
from cases.fragments import NO_MERGING, split_directory
from harness import damage
from harness.mds_map import attach_data_pool
from test_unwritten_first_object import FILE_COUNT, assert_holes_are_uncertain


@pytest.mark.parametrize("first_pool_file_count", [1, 80], ids=["empty-pgs", "control"])
def test_leading_hole_is_not_missing_data(start_cluster, first_pool_file_count):
    cluster = start_cluster(conf=NO_MERGING)
    attach_data_pool(cluster, "second_data")
    with cluster.mount_client() as client:
        create_files(client, "/files", first_pool_file_count)
        client.make_directories("/images")
        client.setxattr("/images", "ceph.dir.layout.pool", b"second_data", 0)
        cluster.flush_journals()
        for index in range(FILE_COUNT):
            client.write_file(f"/images/{index}")
            client.truncate(f"/images/{index}", 1 << 20)
    split_directory(cluster, "/images")  # This stores the dentries.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert_holes_are_uncertain(cluster)
