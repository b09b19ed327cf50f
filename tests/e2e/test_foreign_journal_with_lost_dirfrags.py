"""A foreign journal is imported into a filesystem that has lost the dentries of its inode numbers."""

import pytest

from harness import damage
from harness.client import Client
from test_journal_of_other_filesystem import create_other_filesystem


@pytest.mark.parametrize("is_root_dirfrag_lost", [True, False], ids=["lost", "control"])
def test_foreign_journal_gives_no_file_to_another_user(start_cluster, is_root_dirfrag_lost):
    cluster = start_cluster(standbys=2)
    create_other_filesystem(cluster)
    with cluster.mount_client() as client:
        client.make_directories("/alice", 0o700)
        client.write_file("/alice/file", b"secret", mode=0o600)
        client.chown("/alice/file", 1001, 1001)
        alice_inode = client.get_inode("/alice")
    with Client(cluster.conf_path, "other") as client:
        client.make_directories("/bob")
        client.write_file("/bob/file", b"public")
    daemons = cluster.run_monitor_command("fs get", fs_name="other")["mdsmap"]["info"].values()
    for _ in range(3):
        cluster.run_tool("ceph", "tell", f"mds.{next(iter(daemons))['name']}", "flush", "journal")
    with Client(cluster.conf_path, "other") as client:
        for mode in (0o600, 0o644) * 10:
            client.chown("/bob/file", 1002, 1002)
            client.chmod("/bob/file", mode)
            client.sync_fs()
    cluster.run_monitor_command("fs fail", fs_name="other", yes_i_really_mean_it=True)
    cluster.fail_flushed_filesystem()
    export_path = cluster.directory / "other.bin"
    for name, command in (("other", "export"), (cluster.filesystem_name, "import")):
        cluster.run_tool("cephfs-journal-tool", f"--rank={name}:0", "journal", command, export_path)
    damage.delete_dirfrags(cluster, alice_inode, *[1] * is_root_dirfrag_lost)
    # Whether the journal has the root inode, and so a second btime, depends on the MDS's timing.
    damage.delete_objects(cluster, ["1.00000000.inode"])

    result = cluster.recover_filesystem(expected_code=None)

    if result.returncode == 3:
        assert "another filesystem" in result.stderr
        return
    exposed = {
        path: (entry.uid, oct(entry.mode))
        for path, entry in cluster.snapshot_tree().items()
        if entry.content == b"secret" and entry.uid not in (0, 1001)
    }
    assert not exposed, f"the foreign journal gives a private file to another user: {exposed}"
