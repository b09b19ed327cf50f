"""`cephfs-journal-tool journal import` accepts the export of another filesystem's rank."""

import pytest

from harness.client import Client
from harness.process import wait_until


def create_other_filesystem(cluster):
    cluster.run_monitor_command("fs flag set", flag_name="enable_multiple", val="true")
    for pool in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool, pg_num=4)
    cluster.run_monitor_command("fs new", fs_name="other", metadata="other_metadata", data="other_data")

    def is_other_active():
        daemons = cluster.run_monitor_command("fs get", fs_name="other")["mdsmap"]["info"].values()
        return any(daemon["state"] == "up:active" for daemon in daemons)

    wait_until(is_other_active, "rank 0 of the filesystem 'other' is active")


@pytest.mark.parametrize("step", ["reset", "import", "control"])
def test_journal_of_another_filesystem_is_not_replayed(start_cluster, step):
    """`step` is the operator's answer to the refusal. The control imports only its own journal."""
    cluster = start_cluster(standbys=2)
    create_other_filesystem(cluster)
    with cluster.mount_client() as client:
        client.make_directories("/alice", 0o700)
        client.write_file("/alice/file", b"secret", mode=0o600)
        client.chown("/alice/file", 1001, 1001)
    # /bob/file gets the inode number of /alice/file, and a higher version.
    with Client(cluster.conf_path, "other") as client:
        client.make_directories("/bob")
        client.write_file("/bob/file", b"public")
        for mode in (0o600, 0o644) * 10:
            client.chown("/bob/file", 1002, 1002)
            client.chmod("/bob/file", mode)
            client.sync_fs()
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.symlink("file", "/alice/link")
    expected = cluster.snapshot_tree()
    cluster.run_monitor_command("fs fail", fs_name="other", yes_i_really_mean_it=True)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    def run_journal_tool(name, *arguments):
        cluster.run_tool("cephfs-journal-tool", f"--rank={name}:0", "journal", *arguments)

    for name in ("other", cluster.filesystem_name):
        run_journal_tool(name, "export", cluster.directory / f"{name}.bin")
    if step != "control":
        run_journal_tool(cluster.filesystem_name, "import", cluster.directory / "other.bin")
        refusal = cluster.run_nsrebuild("plan", expected_code=3).stderr
        assert "the journal of rank 0 is that of another filesystem" in refusal
        cluster.reset_journal()
    if step != "reset":
        run_journal_tool(
            cluster.filesystem_name, "import", cluster.directory / f"{cluster.filesystem_name}.bin"
        )

    cluster.recover_filesystem("--restart")

    tree = cluster.snapshot_tree()
    assert "/bob/file" not in tree, "the tree has a file of the other filesystem"
    assert tree["/alice/file"] == expected["/alice/file"]
    assert ("/alice/link" in tree) == (step != "reset")
