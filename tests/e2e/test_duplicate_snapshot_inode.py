"""A recovery adds no second primary snapshot dentry for an inode that already has one in that snapshot.

The file's stale head dentry survives a journal loss, and another rank has stored its snapshot dentry.
"""

import pytest

from harness import damage

SNAPSHOT = "/site/.snap/daily"


@pytest.mark.parametrize("offset", [len(b"first"), 0], ids=["append", "control-overwrite"])
def test_snapshot_keeps_its_stored_dentry(start_cluster, offset):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        for path in ("/site/scratch/incoming", "/site/scratch/done", "/site/project"):
            client.make_directories(path)
        cluster.pin_directory(client, "/site/scratch", 1)
        client.write_file("/site/scratch/incoming/table", b"first")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/site/scratch/incoming/table", "/site/project/table")
        client.mkdir(SNAPSHOT, 0o755)
        client.write_file("/site/project/table", b"later", offset)
        client.sync_fs()
        client.rename("/site/project/table", "/site/scratch/done/table")
    cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        # An MDS loads only the first of two dentries with one inode, so the added one is read first.
        client.list_directory(f"{SNAPSHOT}/scratch/incoming")
        names = client.list_directory(f"{SNAPSHOT}/project")
    problems = [line for line in cluster.list_mds_problems() if "loaded dup inode" in line]
    assert (names, problems) == (["table"], []), f"the snapshot has two primary dentries of a file: {names}"
