"""A removed hard link does not return from another rank's outdated journal when its dirfrag is lost.

No journal is damaged. The file's intact dentry is newer than the link's record, and has nlink 1.
"""

import pytest

from harness import damage

OWNER = (1001, 2001)
READER_CONF = {"client_permissions": "true", "client_mount_uid": "1002", "client_mount_gid": "2002"}


@pytest.mark.parametrize("flushed_ranks", [[0], [0, 1]], ids=["outdated-journal", "control-trimmed-journal"])
def test_removed_hard_link_stays_removed(start_cluster, flushed_ranks):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/shared/exchange")
        client.mkdir("/private", 0o700)
        client.write_file("/private/table", b"public template")
        for path in ("/private", "/private/table"):
            client.chown(path, *OWNER)
        cluster.pin_directory(client, "/shared", 1)
        directory_inode = client.get_inode("/shared/exchange")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.link("/private/table", "/shared/exchange/table")
        client.sync_fs()
        # The balancer exports in the same way.
        cluster.pin_directory(client, "/shared", 0)
        client.unlink("/shared/exchange/table")
        client.write_file("/private/table", b"private records")
    cluster.flush_journals(flushed_ranks)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    print(cluster.recover_filesystem().stdout)
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])

    with cluster.mount_client(READER_CONF) as reader:
        with pytest.raises(PermissionError):
            reader.read_file("/private/table")
        names = reader.list_directory("/shared/exchange")
        contents = {name: reader.read_file(f"/shared/exchange/{name}") for name in names}
    assert contents == {}, "another user reads the private file through a removed hard link"
