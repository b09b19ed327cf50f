"""The writable range that a deleted file keeps after a clean unmount does not stop the reopening."""

import os

import pytest

JOURNAL_OBJECT_SIZE = 4 << 20
XATTR_SIZE = 30_000


def trim_session_events(cluster):
    """Journals more than two objects and trims them, so that no entry names an unmounted client."""
    with cluster.mount_client() as client:
        client.write_file("/other")
        for index in range(3 * JOURNAL_OBJECT_SIZE // XATTR_SIZE):
            client.setxattr("/other", "user.value", bytes([index % 256]) * XATTR_SIZE, 0)
    cluster.flush_journals()


@pytest.mark.parametrize("variant", ["stray", "removed-directory", "control"])
def test_undamaged_filesystem_needs_no_answer(cluster, variant):
    """An MDS does not clear the ranges of a stray, and does not store the dirfrag of a removed directory."""
    other_client = cluster.mount_client()
    other_client.make_directories("/project/scratch")
    with cluster.mount_client() as client:
        descriptor = client.open("/project/scratch/log", os.O_CREAT | os.O_RDWR, 0o644)
        client.write(descriptor, b"data", 0)
        client.sync_fs()
        cluster.flush_journals()
        if variant == "stray":
            client.mkdir("/project/.snap/backup", 0o755)
            client.unlink("/project/scratch/log")
        client.close(descriptor)
        if variant == "removed-directory":
            other_client.open("/project/scratch", os.O_RDONLY | os.O_DIRECTORY)  # This defers its purge.
            client.unlink("/project/scratch/log")
            client.rmdir("/project/scratch")
    trim_session_events(cluster)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem(expected_code=0)
