"""The snapshot copy of a removed hard link shows what was written after its removal."""

from harness import damage
from test_snapshot_access import OWNER_UID, read_as_other_user

SNAPSHOT_PATH = "/.snap/nightly/shared/link"


def read_removed_link(cluster, loses_event):
    """The only public name of /private/file is removed. An overwrite, a snapshot and a new entry follow."""
    with cluster.mount_client() as client:
        client.mkdir("/shared", 0o755)
        client.mkdir("/private", 0o700)
        client.write_file("/private/file", b"public")
        client.chown("/private/file", OWNER_UID, OWNER_UID)
        client.link("/private/file", "/shared/link")
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    with cluster.mount_client() as client:
        client.sync_fs()
        object_name = damage.list_journal_objects(cluster, 0)[-1]
        start_offset = pool.stat(object_name)[0]
        client.unlink("/shared/link")
        client.sync_fs()
        end_offset = pool.stat(object_name)[0]
        client.write_file("/private/file", b"SECRET")
        client.sync_fs()
        client.mkdir("/.snap/nightly", 0o755)
        client.symlink("other", "/shared/link")
    assert read_as_other_user(cluster, SNAPSHOT_PATH) is None
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if loses_event:
        damage.overwrite_object(cluster, object_name, start_offset, end_offset - start_offset)

    cluster.recover_filesystem()

    print([(record["code"], record.get("path")) for record in cluster.read_audit_log()])
    assert read_as_other_user(cluster, "/private/file") is None
    return read_as_other_user(cluster, SNAPSHOT_PATH)


def test_copy_of_a_removed_link_shows_no_later_data(cluster):
    assert read_removed_link(cluster, loses_event=True) is None


def test_control_intact_journal(cluster):
    assert read_removed_link(cluster, loses_event=False) is None
