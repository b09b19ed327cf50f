"""`cleanup` refuses a key that may not write to the state pool, like `publish` and `undo`."""

import pytest

from harness.faults import EXIT_REFUSED
from test_runbook import configure_keyrings, run_section


@pytest.mark.parametrize("command", ["cleanup", "undo"], ids=["cleanup", "control"])
def test_refusal_names_the_missing_capability(start_cluster, command):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_filesystem()
    run_section(cluster, "Create the keys")
    cluster.recover_filesystem("--id", "nsrebuild", "--ambiguous-clients=ignore")

    # The first export does not count, since its key cannot record it.
    for export_key_name in ("nsrebuild-reader", "nsrebuild"):
        cluster.run_nsrebuild("audit", "--id", export_key_name)
        refusal = cluster.run_nsrebuild(command, "--id", "nsrebuild-reader", expected_code=EXIT_REFUSED)
        assert "capability" in refusal.stderr
