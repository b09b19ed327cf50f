"""`verify` must not call a filesystem consistent if a live file has no path, or if no MDS can start."""

import pytest

from cases import create_files, stop_flushed
from harness import damage
from harness.objects import format_object_name

EXIT_INCONSISTENT = 4


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["snapshot", "control"])
def test_live_file_without_a_head_dentry_is_unreachable(cluster, has_snapshot):
    client = cluster.mount_client()
    create_files(client, "/project", 2)
    if has_snapshot:
        client.mkdir("/project/.snap/daily", 0o755)
    client.write_file("/project/f1", b"written after the snapshot")
    tree = stop_flushed(cluster, client)
    cluster.run_nsrebuild("verify")
    damage.delete_dentry(cluster, tree["/project"].inode, "f1")
    report = cluster.query_nsrebuild("verify", expected_code=EXIT_INCONSISTENT)
    assert report["violation_counts"] == {"unreachable_inode": 1, "entry_count": 1}


def test_lost_dentry_of_an_inode_without_objects_is_a_violation(cluster):
    client = cluster.mount_client()
    create_files(client, "/project", 2)
    client.write_file("/project/empty")
    tree = stop_flushed(cluster, client)
    cluster.run_nsrebuild("verify")
    damage.delete_dentry(cluster, tree["/project"].inode, "empty")
    damage.delete_objects(cluster, [format_object_name(tree["/project/empty"].inode)], cluster.data_pool)
    report = cluster.query_nsrebuild("verify", expected_code=EXIT_INCONSISTENT)
    assert report["violation_counts"] == {"entry_count": 1}


@pytest.mark.parametrize("object_name", ["mds_snaptable", "mds0_inotable"], ids=["snap-table", "control"])
def test_absent_table_is_a_violation(cluster, object_name):
    stop_flushed(cluster, cluster.mount_client())
    damage.delete_objects(cluster, [object_name])
    report = cluster.query_nsrebuild("verify", expected_code=EXIT_INCONSISTENT)
    assert report["violation_counts"] == {"missing_table": 1}
