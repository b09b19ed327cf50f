"""A hard link whose removal the file's rank has journaled does not return when the link's journal is lost.

Each change of nlink passes through the rank of the primary dentry, whose journal is complete.
"""

import pytest

from harness import damage
from harness.findings import list_path_findings

OWNER = (1001, 2001)
READER_CONF = {"client_permissions": "true", "client_mount_uid": "1002", "client_mount_gid": "2002"}
LINK = "/shared/table"


def unlink_link(client):
    client.unlink(LINK)


def move_link(client):
    client.rename(LINK, "/private/link")


@pytest.mark.parametrize("remove_link", [unlink_link, move_link])
@pytest.mark.parametrize("lost_rank", [1, 0], ids=["journal-of-link", "control-journal-of-file"])
def test_removed_hard_link_gives_no_access(start_cluster, remove_link, lost_rank):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/shared/other")
        client.mkdir("/private", 0o700)
        client.write_file("/private/table", b"public template")
        for path in ("/private", "/private/table"):
            client.chown(path, *OWNER)
        cluster.pin_directory(client, "/shared", 1)
        client.link("/private/table", LINK)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        remove_link(client)
        client.write_file("/private/table", b"private records")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, lost_rank)
    cluster.recover_filesystem()

    with cluster.mount_client(READER_CONF) as reader:
        with pytest.raises(PermissionError):
            reader.read_file("/private/table")
        try:
            content = reader.read_file(LINK)
        except (FileNotFoundError, PermissionError):
            return
    codes = list(list_path_findings(cluster, LINK))
    pytest.fail(f"another user reads {content} through the removed hard link, whose findings are {codes}")
