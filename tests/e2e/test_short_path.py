"""Types the commands of the runbook's short path, unchanged, on hosts that have only Ceph's packages."""

import os
import shutil
from pathlib import Path

import pexpect
import pytest

from harness import damage
from harness.container import needs_root
from harness.hosts import Hosts
from harness.mount import is_fuse_accessible
from harness.packages import PACKAGE_DIRECTORY, find_package
from harness.process import wait_until
from harness.restore import create_entries
from test_runbook import read_section

ALICE, BOB, GROUP = 1001, 1002, 2001
ANSWERS = {r"\[y/N\] ": "y", r"type `blocklist` or `ignore`[^:]*: ": "ignore", "type `confirm`": "confirm"}


def start_hosts(hosts, cluster):
    conf = {"ceph/ceph.conf": cluster.run_tool("ceph", "config", "generate-minimal-conf").stdout}
    keyring = cluster.run_tool("ceph", "auth", "get", "client.admin").stdout
    hosts.start_host("admin", conf | {"ceph/ceph.client.admin.keyring": keyring}, runs_daemons=False)
    hosts.start_host("osd", conf)
    keyring = cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.compute", "/", "rw").stdout
    fstab = "none /mnt/cephfs fuse.ceph ceph.id=compute,defaults 0 0\n"
    hosts.start_host("clients", conf | {"ceph/ceph.client.compute.keyring": keyring, "fstab": fstab})
    package_directory = Path(os.environ.get("NSREBUILD_HOST_PACKAGES", PACKAGE_DIRECTORY))
    shutil.copy(find_package(package_directory, "tar.gz"), hosts.directory / "admin/home")


def type_command(hosts, command):
    terminal = pexpect.spawn(str(hosts.get_entry_script("admin")), [command], encoding="utf-8", timeout=300)
    output = ""
    while (index := terminal.expect([*ANSWERS, pexpect.EOF])) < len(ANSWERS):
        output += terminal.before
        terminal.sendline(list(ANSWERS.values())[index])
    terminal.close()
    assert terminal.exitstatus == 0, f"{command}\n{output}{terminal.before}"


def read_agent_log(hosts):
    return hosts.run_command("osd", "cat /run/agent.log", expected_code=None).stdout


def read_file_as(hosts, uid, path):
    command = f"setpriv --reuid={uid} --regid={GROUP} --clear-groups cat /mnt/cephfs{path}"
    result = hosts.run_command("clients", command, expected_code=None)
    return result.stdout + result.stderr


@needs_root
@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_users_read_their_files_after_at_most_ten_commands(start_cluster, tmp_path):
    commands = read_section("The short path").splitlines()
    assert 0 < len(commands) <= 10
    cluster = start_cluster(cephx=True)
    entries = [("/home/", 0, 0, 0o755)]
    for name, uid in {"alice": ALICE, "bob": BOB}.items():
        entries += [(f"/home/{name}/{path}", uid, GROUP, 0o700) for path in ("", "work/", "work/result")]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
    tree = cluster.snapshot_tree()
    with Hosts(tmp_path) as hosts:
        start_hosts(hosts, cluster)
        hosts.run_command("clients", "mkdir /mnt/cephfs; mount /mnt/cephfs &>/dev/null")
        cluster.flush_journals()
        cluster.crash_mds_daemons()
        # That closes a file in Alice's home, and a directory in Bob's.
        damage.delete_dirfrags(cluster, tree["/home/alice/work"].inode, tree["/home/bob"].inode)
        damage.overwrite_journal(cluster, 0, include_header=True)
        cluster.start_daemons("mds")

        for command in commands:
            if command.startswith("nsrebuild recover"):
                wait_until(lambda: "is ready" in read_agent_log(hosts), "the agent is ready")
            type_command(hosts, command)

        for name, uid, other_uid in (("alice", ALICE, BOB), ("bob", BOB, ALICE)):
            assert read_file_as(hosts, uid, f"/home/{name}/work/result") == "result"
            assert "Permission denied" in read_file_as(hosts, other_uid, f"/home/{name}/work/result")
        assert "serving job 1" in read_agent_log(hosts)
