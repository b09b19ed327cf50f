"""A dentry has the inode number of another user's private file."""

import datetime

import cephfs

from harness import damage
from harness.findings import list_path_findings
from test_shared_inode_number import create_shared_number
from test_snapshot_access import read_as_other_user

SECRET = b"secret"


def recover_public_dentry(cluster, uid, loses_journal):
    """/bob/file is public and belongs to `uid`. Returns what uid 2000 reads, and the path's findings."""
    tree = create_shared_number(cluster, SECRET, bob_mode=0o755, bob_uid=uid, bob_file_mode=0o644)
    damage.delete_dirfrags(cluster, tree["/alice"].inode)
    if loses_journal:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    (path,) = [path for path, entry in cluster.snapshot_tree().items() if entry.content == SECRET]
    findings = list_path_findings(cluster, path)
    print(path, list(findings))
    return read_as_other_user(cluster, path), findings


def test_file_of_root_exposes_no_data_with_a_complete_journal(cluster):
    """The statistics of /alice count the lost file, as in the control."""
    content, findings = recover_public_dentry(cluster, 0, loses_journal=False)
    assert (content, "inode-reused" in findings) == (None, True)


def test_control_file_of_a_user_exposes_no_data_with_a_complete_journal(cluster):
    content, findings = recover_public_dentry(cluster, 1002, loses_journal=False)
    assert (content, "inode-reused" in findings) == (None, True)


def test_file_of_the_directory_owner_exposes_no_data(cluster):
    with cluster.mount_client() as client:
        client.mkdir("/alice", 0o700)
        client.chown("/alice", 1002, 1002)
    content, _ = recover_public_dentry(cluster, 1002, loses_journal=False)
    assert content is None, "another user reads the lost private file"


def test_file_of_root_has_a_finding_after_a_journal_loss(cluster):
    assert "inode-reused" in recover_public_dentry(cluster, 0, loses_journal=True)[1]


def test_control_file_of_a_user_has_a_finding_after_a_journal_loss(cluster):
    assert "inode-reused" in recover_public_dentry(cluster, 1002, loses_journal=True)[1]


def set_birth_time(filesystem, path, unix_time):
    """Runs in a client. An SMB server does this when it copies a file."""
    attributes = {"btime": datetime.datetime.fromtimestamp(unix_time)}
    filesystem.setattrx(path, attributes, cephfs.CEPH_SETATTR_BTIME, 0)


def recover_two_dentries(cluster, btime_difference):
    """Both dentries survive. Returns the owner of each file that has Alice's data, by path."""
    with cluster.mount_client() as client:
        for index, user in enumerate(("alice", "bob")):
            client.make_directories(f"/{user}", 0o700)
            client.write_file(f"/{user}/file", mode=0o600)
            client.call_function(set_birth_time, f"/{user}/file", 1_600_000_000 + index * btime_difference)
    create_shared_number(cluster, SECRET)
    cluster.recover_filesystem()
    print([list(list_path_findings(cluster, path)) for path in ("/alice/file", "/bob/file")])
    return {path: entry.uid for path, entry in cluster.snapshot_tree().items() if entry.content == SECRET}


def test_equal_btimes_give_no_data_to_another_owner(cluster):
    assert 1002 not in recover_two_dentries(cluster, 0).values()


def test_control_different_btimes_give_no_data_to_another_owner(cluster):
    assert 1002 not in recover_two_dentries(cluster, 1).values()
