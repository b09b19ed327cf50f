"""A client whose session was only in a journal's lost tail must not overwrite data after the recovery."""

import contextlib
import os

import pytest

from harness import damage, objects

MOUNT_CAPABILITIES = ("mon", "allow r", "mds", "allow rw", "osd", "allow rw tag cephfs data=cephfs")


@pytest.mark.parametrize("tail", ["truncated", "garbage"])
def test_connected_client_with_a_mount_key_overwrites_nothing(start_cluster, tail):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "auth", "get-or-create", "client.user", *MOUNT_CAPABILITIES, "-o", keyring_path)
    with cluster.mount_client() as client:
        client.write_file("/file", b"first")
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    header_name, entries_name = damage.list_journal_objects(cluster, 0)
    header, flushed_size = objects.read_object(pool, header_name), pool.stat(entries_name)[0]

    # The client keeps written data in its cache until it is told to flush.
    conf = {"id": "user", "keyring": str(keyring_path), "client_oc_max_dirty_age": "3600"}
    old_client = cluster.mount_client(conf)
    descriptor = old_client.open("/file", os.O_WRONLY)
    old_client.write(descriptor, b"stale", 0)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    pool.write_full(header_name, header)  # The MDS saves write_pos lazily.
    tail_size = pool.stat(entries_name)[0] - flushed_size
    if tail == "truncated":
        pool.trunc(entries_name, flushed_size)
    elif tail == "garbage":
        pool.write(entries_name, damage.make_garbage(tail_size), flushed_size)

    cluster.recover_filesystem(client_answer="ignore")
    with cluster.mount_client() as client:
        client.write_file("/file", b"newer")
    old_client.timeout = 5  # With no session, the call may never return.
    with contextlib.suppress(OSError):
        old_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"newer"
