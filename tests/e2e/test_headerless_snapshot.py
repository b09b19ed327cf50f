"""A journal reset discards a wider mode, and the journal later loses its header."""

import pytest

from harness import damage
from test_snapshot_access import OWNER_UID, read_as_other_user

HEAD_PATH, SNAPSHOT_PATH = "/project/home/file", "/project/.snap/nightly/home/file"


def read_after_discarded_chmod(cluster, changed_path, is_reverted):
    """Returns what uid 2000 reads at SNAPSHOT_PATH.

    The reset discards a chmod of `changed_path`, a snapshot and, if `is_reverted`, a second chmod.
    """
    private_mode, public_mode = (0o600, 0o644) if changed_path == HEAD_PATH else (0o700, 0o755)
    with cluster.mount_client() as client:
        client.make_directories("/project/home")
        client.write_file(HEAD_PATH, b"secret")
        client.chown(changed_path, OWNER_UID, OWNER_UID)
        client.chmod(changed_path, private_mode)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod(changed_path, public_mode)
        client.mkdir("/project/.snap/nightly", 0o755)
        if is_reverted:
            client.chmod(changed_path, private_mode)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    leftover_names = damage.list_journal_objects(cluster, 0)[1:]
    cluster.reset_journal()
    cluster.replay_journals()
    assert [read_as_other_user(cluster, path) for path in (HEAD_PATH, SNAPSHOT_PATH)] == [None, None]
    cluster.fail_flushed_filesystem()
    names = damage.list_journal_objects(cluster, 0)
    damage.delete_objects(cluster, [name for name in names if name not in leftover_names])

    cluster.recover_filesystem()

    print([(record["code"], record.get("path")) for record in cluster.read_audit_log()])
    assert read_as_other_user(cluster, HEAD_PATH) is None
    assert cluster.snapshot_tree("/project/.snap/nightly")[SNAPSHOT_PATH].content == b"secret"
    return read_as_other_user(cluster, SNAPSHOT_PATH)


@pytest.mark.parametrize("changed_path", [HEAD_PATH, "/project/home"], ids=["snapshot-dentry", "old-inode"])
def test_snapshot_copy_of_a_discarded_mode_widens_no_access(cluster, changed_path):
    assert read_after_discarded_chmod(cluster, changed_path, is_reverted=True) is None


def test_control_snapshot_that_reads_the_head_mode_widens_no_access(cluster):
    assert read_after_discarded_chmod(cluster, HEAD_PATH, is_reverted=False) is None
