"""A filesystem whose data pool was copied with `rados cppool`, and then deleted."""

from harness.checks import assert_usable
from harness.mds_map import recreate_mds_map
from harness.tree import assert_trees_equal


def test_files_can_be_created_after_the_data_pool_was_replaced(start_cluster):
    cluster = start_cluster(conf={"mon_allow_pool_delete": "true"})
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.object_size", b"8388608", 0)
        client.write_file("/project/file", b"contents")
        client.link("/project/file", "/link")
        client.symlink("link", "/symlink")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    old_pool, cluster.data_pool = cluster.data_pool, "copy"
    cluster.run_monitor_command("osd pool create", pool=cluster.data_pool, pg_num=4)
    cluster.run_tool("rados", "cppool", old_pool, cluster.data_pool, "--yes-i-really-mean-it")
    recreate_mds_map(cluster)
    cluster.run_monitor_command(
        "osd pool delete", pool=old_pool, pool2=old_pool, yes_i_really_really_mean_it=True
    )

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree(), expected)
    with cluster.mount_client() as client:
        for path in ("/new", "/project/new"):
            client.write_file(path, b"new")
            assert client.getxattr(path, "ceph.file.layout.pool") == cluster.data_pool.encode()
        assert client.getxattr("/project/new", "ceph.file.layout.object_size") == b"8388608"
    assert_usable(cluster)
