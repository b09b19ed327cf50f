"""After `--restart` with another state pool, the advised commands must not use the replaced plan."""

import re
import shlex

import pytest

from cases import create_files
from harness import damage, faults

STATE_POOL_OPTIONS = {"other-pool": ("--state-pool", "spare"), "control": ()}
OWNER_UID = 1000


@pytest.fixture(params=STATE_POOL_OPTIONS)
def restart_options(request, cluster):
    """The default state pool has a plan that gives /home/user/f0 to the owner of its directory."""
    with cluster.mount_client() as client:
        create_files(client, "/home/user", 1)
        client.chown("/home/user", OWNER_UID, OWNER_UID)
        client.chmod("/home/user", 0o700)
        inode = client.get_inode("/home/user")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan", "--infer-owners")
    return "--restart", *STATE_POOL_OPTIONS[request.param]


def run_advised_command(cluster, output, command, *arguments):
    options = re.findall(rf"`nsrebuild {command}([^`]*)`", output)[-1]
    return cluster.run_nsrebuild(command, *shlex.split(options.replace("--fs cephfs", "")), *arguments)


def test_advised_publish_uses_the_new_plan(cluster, restart_options):
    output = cluster.run_nsrebuild("plan", *restart_options).stdout
    run_advised_command(cluster, output, "publish", "--yes")
    assert cluster.snapshot_tree()["/home/user/f0"].uid == 0


def test_status_shows_the_finished_job(cluster, restart_options):
    cluster.recover_filesystem(*restart_options)
    assert cluster.query_nsrebuild("status")["phase"] == "finished"


def test_publish_without_state_pool_does_not_use_the_replaced_plan(cluster, restart_options):
    cluster.run_nsrebuild("plan", *restart_options)
    is_refused = "--state-pool" in restart_options
    cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED if is_refused else 0)
    if is_refused:
        cluster.run_nsrebuild("publish", "--yes", "--state-pool", "spare")
    assert cluster.snapshot_tree()["/home/user/f0"].uid == 0


def test_plan_without_restart_leaves_the_job_in_the_default_pool(cluster, restart_options):
    cluster.run_nsrebuild("plan", *restart_options[1:])
    cluster.run_nsrebuild("publish", "--yes")
    assert cluster.snapshot_tree()["/home/user/f0"].uid == OWNER_UID
