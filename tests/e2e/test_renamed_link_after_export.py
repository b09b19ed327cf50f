"""A live hard link in a lost dirfrag returns from the journal of the rank that has exported it.

No journal is damaged. The link's former name, which a journaled null dentry cancels, does not count against
nlink.
"""

import pytest

from harness import damage


@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed-link", "control-direct-link"])
def test_live_hard_link_returns(start_cluster, is_renamed):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/shared/exchange")
        client.make_directories("/data")
        client.write_file("/data/table", b"records")
        cluster.pin_directory(client, "/shared", 1)
        directory_inode = client.get_inode("/shared/exchange")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        if is_renamed:
            # A link is staged in an intact directory, and then moved.
            client.link("/data/table", "/shared/table.tmp")
            client.rename("/shared/table.tmp", "/shared/exchange/table")
        else:
            client.link("/data/table", "/shared/exchange/table")
        client.sync_fs()
        # The balancer exports in the same way.
        cluster.pin_directory(client, "/shared", 0)
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])

    with cluster.mount_client() as client:
        assert client.list_directory("/shared/exchange") == ["table"], "the live hard link is removed"
