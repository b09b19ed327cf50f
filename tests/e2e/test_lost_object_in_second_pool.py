"""The backtrace copy in the first data pool proves that a file in another pool had an object 0."""

import pytest

from harness import damage
from harness.mds_map import attach_data_pool
from harness.objects import format_object_name


@pytest.mark.parametrize("is_dirfrag_lost", [True, False], ids=["lost-dirfrag", "control"])
def test_lost_only_object_is_reported(cluster, is_dirfrag_lost):
    attach_data_pool(cluster, "second_data")
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"second_data", 0)
        client.write_file("/project/file", b"data")
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, [format_object_name(tree["/project/file"].inode)], "second_data")
    if is_dirfrag_lost:
        damage.delete_dirfrags(cluster, tree["/project"].inode)
    cluster.recover_filesystem()
    codes = {record["code"] for record in cluster.read_audit_log() if record.get("path") == "/project/file"}
    assert codes & {"data-missing", "data-uncertain"}, codes
