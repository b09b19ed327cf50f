"""Snapshots that a rename or an unlink, followed by a failover, must not alter after a recovery.

The MDS omits the old_inode of such an operation from its journal event, so only a stored old_inode protects
the snapshot. Journal replay stores one in these histories, and so must a recovery.
"""

import os

import pytest

from harness.scenario import wait_until_purge_queues_are_empty
from harness.tree import ALL_FIELDS
from test_snapshots import BACKUP, assert_snapshots_equal, crash_filesystem, create_snapshot, write_files


def restart_filesystem(cluster, uses_nsrebuild):
    """Returns {BACKUP: the snapshot's tree}."""
    crash_filesystem(cluster)
    if uses_nsrebuild:
        cluster.recover_filesystem()
    else:
        cluster.replay_journals()
    snapshots = {BACKUP: cluster.snapshot_tree(BACKUP)}
    cluster.flush_journals()
    return snapshots


def fail_over(cluster, client):
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.replay_journals()


@pytest.mark.parametrize("uses_nsrebuild", [False, True])
def test_open_file_with_a_realm_stays_in_its_snapshot(cluster, uses_nsrebuild):
    write_files(cluster, {"/other/file": b"", "/project/file": b"data"})
    create_snapshot(cluster, "/other/.snap/older")
    client = cluster.mount_client()
    client.rename("/other/file", "/project/moved")
    client.open("/project/moved", os.O_WRONLY)
    client.sync_fs()
    client.mkdir(BACKUP, 0o755)
    client.sync_fs()
    snapshots = restart_filesystem(cluster, uses_nsrebuild)
    assert f"{BACKUP}/moved" in snapshots[BACKUP]

    # The descriptor delays the truncation of the stray, whose event would have the old_inode.
    client = cluster.mount_client()
    client.open("/project/moved", os.O_RDONLY)
    client.unlink("/project/moved")
    fail_over(cluster, client)
    wait_until_purge_queues_are_empty(cluster)

    assert_snapshots_equal(cluster, snapshots, ALL_FIELDS)


def test_renamed_directory_keeps_its_attributes_in_its_snapshot(cluster):
    write_files(cluster, {"/project/directory/file": b"data"})
    with cluster.mount_client() as client:
        client.write_file("/project/directory/file", b"more data")
    create_snapshot(cluster, BACKUP)
    snapshots = restart_filesystem(cluster, uses_nsrebuild=True)

    client = cluster.mount_client()
    client.rename("/project/directory", "/project/renamed")
    fail_over(cluster, client)
    with cluster.mount_client() as client:
        client.chown("/project/renamed", 1234, 1234)

    assert_snapshots_equal(cluster, snapshots, ALL_FIELDS)
