"""The command that `status` advises in step 6 of the runbook runs as printed."""

import pytest

from harness.faults import EXIT_REFUSED
from harness.process import NSREBUILD
from test_advised_commands import find_advised_command
from test_runbook import configure_keyrings, run_section


@pytest.mark.parametrize("key_name", ["nsrebuild-reader", "nsrebuild"], ids=["reader", "control"])
def test_advised_publication_succeeds(start_cluster, key_name):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_filesystem()
    run_section(cluster, "Create the keys")
    cluster.run_nsrebuild("plan", "--id", "nsrebuild", "--ambiguous-clients=ignore")

    status = cluster.run_nsrebuild("status", "--id", key_name)

    arguments = find_advised_command(status.stdout, "publish")
    assert (key_name in arguments) == (key_name == "nsrebuild")
    for command in (("publish", "--yes"), ("undo",)):
        refusal = cluster.run_nsrebuild(*command, "--id", "nsrebuild-reader", expected_code=EXIT_REFUSED)
        assert "lacks the capability" in refusal.stderr
    cluster.run_tool(NSREBUILD, *arguments, stdin_text="y\n")
