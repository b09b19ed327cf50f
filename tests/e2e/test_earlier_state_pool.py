"""A finished job in another state pool must not hinder the runbook in a later incident."""

import pytest

from cases import create_files
from harness import damage
from harness.process import wait_until
from test_runbook import configure_keyrings, run_section, start_agent

EARLIER_OPTIONS = {"other-pool": ("--state-pool", "spare"), "control-default-pool": ()}


@pytest.fixture(params=EARLIER_OPTIONS)
def later_incident(request, start_cluster):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    with cluster.mount_client() as client:
        create_files(client, "/directory", 2)
        inode = client.get_inode("/directory")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem(*EARLIER_OPTIONS[request.param])
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    run_section(cluster, "Create the keys")
    return cluster


def test_runbook_keys_can_plan(later_incident):
    run_section(later_incident, "Plan")


def test_agents_with_default_options_serve_a_command_with_default_options(later_incident):
    agent = start_agent(later_incident)
    later_incident.recover_filesystem()
    wait_until(lambda: "serving job" in agent.log_path.read_text(), "the agent serves the job")
