"""A client's pool permission check creates an empty object 0, which must not hide that object's loss."""

import pytest

from harness import damage
from harness.objects import format_object_name

RADOS_NAMESPACE = "project"


def list_reported_paths(cluster):
    return [record["path"] for record in cluster.read_audit_log() if record["code"].startswith("data-")]


@pytest.mark.parametrize("is_file_read", [True, False], ids=["read", "control"])
def test_later_recovery_reports_the_lost_object(cluster, is_file_read):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool_namespace", RADOS_NAMESPACE.encode(), 0)
        client.write_file("/project/file", b"data")
        name = format_object_name(client.get_inode("/project/file"))
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, [name], cluster.data_pool)
    cluster.open_pool(cluster.data_pool, RADOS_NAMESPACE).remove_object(name)
    cluster.recover_filesystem()
    assert list_reported_paths(cluster) == ["/project/file"]
    if is_file_read:
        with cluster.mount_client() as client:
            assert client.read_file("/project/file") == bytes(4)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    assert list_reported_paths(cluster) == ["/project/file"], "the second recovery omits the loss"
