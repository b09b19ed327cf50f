"""A snapshot entry that a recovery infers is immutable, also if the file has a snap realm of its own.

The first data pool keeps a file's first backtrace, which makes the recovery infer the former name.
"""

import pytest

from harness import damage


def read_snapshots(cluster):
    trees = [cluster.snapshot_tree(f"/incoming/.snap/{name}") for name in ("first", "second")]
    return {path: entry.content for tree in trees for path, entry in tree.items()}


@pytest.mark.parametrize("pool", ["second", "cephfs_data"], ids=["second-pool", "control-first-pool"])
def test_later_write_changes_no_snapshot(start_cluster, pool):
    cluster = start_cluster(device_access=True)
    cluster.run_monitor_command("osd pool create", pool="second", pg_num=8)
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="second")
    with cluster.mount_client() as client:
        client.setxattr("/", "ceph.dir.layout.pool", pool.encode(), 0)
        for path in ("/incoming", "/staging", "/results"):
            client.make_directories(path)
        client.write_file("/incoming/table", b"version 1")
        client.sync_fs()
        client.mkdir("/results/.snap/other", 0o755)
        client.mkdir("/incoming/.snap/first", 0o755)
        directory_inode = client.get_inode("/incoming")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/incoming/table", "/staging/table")
        client.mkdir("/incoming/.snap/second", 0o755)
        client.rename("/staging/table", "/results/table")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()
    expected = read_snapshots(cluster)

    with cluster.mount_client() as client:
        client.write_file("/results/table", b"version 2")

    assert read_snapshots(cluster) == expected, "a write after the recovery changed a snapshot"
