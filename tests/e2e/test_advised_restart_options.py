"""The `--restart` command that the summary advises must keep the job's other options."""

import re

import pytest
import rados

from cases import create_files
from harness import damage, faults
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interrupted_jobs import create_lost_renames
from test_advised_commands import find_advised_command
from test_kept_writes_of_replaced_job import requires_previous_release
from test_upgrade import run_previous_release
from test_use_after_stock_repair import rebuild_with_stock_tools


def rename_after_stock_repair(cluster):
    """The backtrace of the file in the renamed directory has the old name, at a higher version."""
    with cluster.mount_client() as client:
        create_files(client, "/project", 50)
        create_files(client, "/project/run", 1)
        create_files(client, "/home", 1)
        inodes = [client.get_inode(path) for path in ("/project", "/project/run", "/home")]
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *inodes[:2])
    rebuild_with_stock_tools(cluster)
    with cluster.mount_client() as client:
        client.rename("/project/run", "/project/done")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inodes[2])


@pytest.mark.parametrize("added_options", [(), ("--prefer-dentries",)], ids=["as-printed", "control"])
def test_advice_to_infer_owners_keeps_prefer_dentries(cluster, added_options):
    rename_after_stock_repair(cluster)
    summary = cluster.run_nsrebuild("plan", "--prefer-dentries").stdout
    advised_options = re.search(r"`(--restart [^`]*--infer-owners[^`]*)`", summary)[1].split()

    cluster.recover_filesystem(*{*advised_options, *added_options})

    assert "/project/done/f0" in cluster.snapshot_tree()


def test_advice_for_a_partly_undone_job_in_another_pool_has_its_options(cluster):
    create_lost_renames(cluster, Cluster.fail_flushed_filesystem)
    options = ["--state-pool", "first", "--prefer-dentries"]
    cluster.recover_filesystem("--keep-offline", *options)
    command = faults.start_until_logged(cluster, "stage undo.logs", "undo")
    command.kill()
    command.wait()

    refused = cluster.run_nsrebuild("plan", "--state-pool", "second", expected_code=faults.EXIT_REFUSED)

    expected = ["recover", *options, "--restart", "--fs", "cephfs"]
    assert find_advised_command(refused.stderr, "recover") == expected


@requires_previous_release
@pytest.mark.timeout(1800)
def test_advice_of_cleanup_for_a_job_of_an_earlier_release_has_its_options(cluster):
    create_lost_renames(cluster, Cluster.fail_flushed_filesystem)
    options = ["--state-pool", "first", "--prefer-dentries"]
    run_previous_release(cluster, "recover", "--yes", "--keep-offline", *options)

    refused = cluster.run_nsrebuild("cleanup", "--state-pool", "first", expected_code=faults.EXIT_REFUSED)

    expected = ["recover", "--restart", *options, "--fs", "cephfs"]
    assert find_advised_command(refused.stderr, "recover") == expected


def test_advice_for_a_corrupt_job_has_its_options(cluster):
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan", "--infer-owners")
    cluster.run_nsrebuild("plan", "--restart", "--prefer-dentries")
    pool = cluster.open_pool(STATE_POOL, "fs1.job2")

    def corrupt_key_and_read_error(object_name, key):
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, (key,), (b"\xff" * 32,))
            pool.operate_write_op(operation, object_name)
        return cluster.run_nsrebuild("status", expected_code=faults.EXIT_FAILURE).stderr

    for object_name in ("recovery_control", "job"):
        message = corrupt_key_and_read_error(object_name, "control")
        assert f"object '{object_name}'" in message
        expected = ["recover", "--restart", "--prefer-dentries", "--fs", "cephfs"]
        assert find_advised_command(message, "recover") == expected

    message = corrupt_key_and_read_error("job", "parameters")
    assert find_advised_command(message, "recover") == ["recover", "--restart", "--fs", "cephfs"]
    assert "--prefer-dentries" in message and "--infer-owners" in message
