"""The `--ambiguous-clients` of a refused command must not answer the client check."""

import pytest

from harness import damage, faults
from harness.process import wait_until
from test_fencing import connect_idle_client, read_blocklist, stop_filesystem


@pytest.mark.parametrize("answer", [None, "blocklist"], ids=["control-no-answer", "blocklist"])
def test_refused_command_stores_no_answer(cluster, answer):
    with connect_idle_client(cluster) as unrelated_address:
        cluster.flush_journals()
        stop_filesystem(cluster)
        damage.overwrite_journal(cluster, 0)
        cluster.run_nsrebuild("plan")
        # An inactive data pool keeps the first request running.
        for name in ("size", "min_size"):
            cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var=name, val="2")
        process = cluster.start_nsrebuild("publish", "--yes", "--keep-offline")
        wait_until(lambda: cluster.query_nsrebuild("status")["state"] == "running", "the request runs")
        cluster.run_nsrebuild("publish", "--yes", client_answer=answer, expected_code=faults.EXIT_REFUSED)
        cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="min_size", val="1")
        faults.resume_until_exit(process)

        is_blocklisted = unrelated_address in read_blocklist(cluster)
        assert not is_blocklisted, "the answer of a refused command has blocklisted a session"
        assert cluster.query_nsrebuild("status")["clients"]["needs_answer"]
