"""An append to a file whose attributes were lost does not make a later crash extend the file with zeros."""

import os

import pytest

from harness import damage

MIB = 1 << 20
DATA_SIZE = 4 * MIB + 100


@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated", "control"])
def test_size_after_append_and_mds_crash(cluster, is_truncated):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"x" * DATA_SIZE)
        if is_truncated:
            client.truncate("/project/file", 20 * MIB)
            client.truncate("/project/file", 16 * MIB)
        client.write_file("/project/file", b"header")
        directory_inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()

    client = cluster.mount_client()
    rebuilt_size = len(client.read_file("/project/file"))
    client.open("/project/file", os.O_WRONLY)  # The MDS probes the size of a file that stays open.
    client.write_file("/project/file", b"appended", rebuilt_size)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        assert len(client.read_file("/project/file")) == rebuilt_size + len(b"appended")
