"""A PG has lost object 0 of one file and object 1 of another. The operator restores only the first."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name
from test_undone_damage_after_replacement import OBJECT_SIZE, plan_and_write


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_successor_keeps_the_finding_of_the_object_that_is_still_lost(start_cluster, is_restored):
    cluster = start_cluster(pgs=1)
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/project"):
            client.make_directories(directory)
        client.write_file("/project/small", b"data")
        client.write_file("/project/dense", b"d" * (2 * OBJECT_SIZE + 1))
        small_name = format_object_name(client.get_inode("/project/small"))
        dense_name = format_object_name(client.get_inode("/project/dense"), 1)
    cluster.fail_flushed_filesystem()
    pool = cluster.open_pool(cluster.data_pool)
    xattrs = dict(pool.get_xattrs(small_name))
    damage.delete_objects(cluster, [small_name, dense_name], cluster.data_pool)
    plan_and_write(cluster, has_mount_write=True)
    assert "data-uncertain" in list_path_findings(cluster, "/project/dense")
    if is_restored:
        pool.write_full(small_name, b"data")
        for key, value in xattrs.items():
            pool.set_xattr(small_name, key, value)

    summary = cluster.recover_filesystem("--restart").stdout

    assert list_path_findings(cluster, "/project/dense"), f"the successor drops a true finding: {summary}"
