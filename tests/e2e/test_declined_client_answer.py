"""`--ambiguous-clients blocklist` in a command whose question the operator answers with no."""

import pytest

from harness import damage, faults
from test_fencing import connect_idle_client, read_blocklist, run_on_terminal, stop_filesystem


@pytest.mark.parametrize("arguments", [["--ambiguous-clients=blocklist"], []], ids=["declined", "control"])
def test_ignore_replaces_a_declined_blocklist(cluster, arguments):
    cluster.mount_client()
    cluster.flush_journals()
    with connect_idle_client(cluster) as unrelated_address:
        stop_filesystem(cluster)
        damage.overwrite_journal(cluster, 0)
        assert run_on_terminal(cluster, "plan", b"n\n", *arguments).returncode == faults.EXIT_PAUSED
        cluster.recover_filesystem("--ambiguous-clients=ignore", expected_code=0)
        assert unrelated_address not in read_blocklist(cluster)


def test_answer_of_a_declined_publication_does_not_cancel_the_stop(cluster):
    cluster.fail_flushed_filesystem()
    damage.overwrite_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    arguments = ("publish", "--ambiguous-clients=ignore")
    cluster.run_nsrebuild(*arguments, stdin_text="n\n", expected_code=faults.EXIT_PAUSED)
    cluster.run_nsrebuild("publish", "--yes", client_answer=None, expected_code=faults.EXIT_PAUSED)
