"""A command that a message advises runs as printed, with the options of the command that printed it."""

import json
import re
import shlex
import shutil

from harness import damage, faults
from harness.process import NSREBUILD


def find_advised_command(text, command):
    return shlex.split(re.search(rf"`nsrebuild ({command}\b[^`]*)`", text)[1])


def test_advised_commands_have_the_original_options(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_filesystem()
    conf_path = cluster.directory / "operator's copy.conf"
    shutil.copy(cluster.conf_path, conf_path)
    options = ["--fs", "cephfs", "--state-pool", "state", "--conf", str(conf_path), "--id", "admin"]
    planned = cluster.run_tool(NSREBUILD, "plan", "--yes", *options)
    assert find_advised_command(planned.stdout, "publish") == ["publish", *options]
    assert find_advised_command(planned.stderr, "status") == ["status", *options]  # A log message.

    for command in (("publish", "--yes", "--keep-offline"), ("status",)):
        document = json.loads(cluster.run_tool(NSREBUILD, *command, "--format=json", *options).stdout)
        assert find_advised_command(document["outcome"], "publish") == ["publish", *options]
    refused = cluster.run_tool(NSREBUILD, "cleanup", "--job=1", *options, expected_code=faults.EXIT_REFUSED)
    arguments = find_advised_command(refused.stderr, "publish")
    assert arguments == ["publish", *options]
    cluster.run_tool(NSREBUILD, *arguments, "--ambiguous-clients=ignore", stdin_text="y\n")

    # This message has --fs already.
    refused = cluster.run_tool(NSREBUILD, "cleanup", *options, expected_code=faults.EXIT_REFUSED)
    arguments = find_advised_command(refused.stderr, "audit")
    assert [arguments.count(name) for name in options[::2]] == [1, 1, 1, 1]


def test_commands_in_the_summary_have_the_original_options(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    damage.delete_dentry(cluster, 1, "file")
    planned = cluster.run_nsrebuild("plan", "--id", "admin")
    assert find_advised_command(planned.stdout, "report") == ["report", "--fs", "cephfs", "--id", "admin"]
