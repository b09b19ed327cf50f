"""A journal loses the event that copied a file's dentry for a snapshot, and keeps a later change."""

import pytest

from harness import damage


@pytest.mark.parametrize("later_change", ["write", "unlink", "rename", "snapshot_and_write"])
def test_snapshot_keeps_the_stored_dentry(cluster, later_change):
    with cluster.mount_client() as client:
        client.mkdir("/project", 0o755)
        client.write_file("/project/file", b"original")
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/first", 0o755)
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    object_name = damage.list_journal_objects(cluster, 0)[-1]
    begin_offset = pool.stat(object_name)[0]
    with cluster.mount_client() as client:
        client.setxattr("/project/file", "user.state", b"checked", 0)
    end_offset = pool.stat(object_name)[0]
    with cluster.mount_client() as client:
        if later_change == "unlink":
            client.unlink("/project/file")
        elif later_change == "rename":
            client.rename("/project/file", "/project/renamed")
        else:
            if later_change == "snapshot_and_write":
                client.mkdir("/project/.snap/second", 0o755)
            client.write_file("/project/file", b"later contents")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_object(cluster, object_name, begin_offset, end_offset - begin_offset)

    cluster.recover_filesystem()

    print([(record["code"], record.get("path")) for record in cluster.read_audit_log()])
    with cluster.mount_client() as reader:
        assert reader.list_directory("/project/.snap/first") == ["file"]
        assert reader.read_file("/project/.snap/first/file") == b"original"
