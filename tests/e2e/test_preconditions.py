"""Commands whose job, MDS map or blocklist has changed since the last one."""

import os

import pytest

from harness import faults
from harness.checks import assert_usable
from harness.cluster import Cluster
from harness.interlock import remove_interlock
from harness.interrupted_jobs import commit_source_alone, create_lost_renames
from harness.mds_map import recreate_mds_map
from harness.objects import read_namespace_versions
from harness.process import wait_until
from harness.tree import assert_trees_equal
from test_clean_stop import skip_interlock_errors


def set_filesystem_variable(cluster, name, value):
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var=name, val=value)


@pytest.mark.parametrize("change", ["state-pool", "mds-map"])
def test_recover_finds_the_job_that_holds_half_done_moves(cluster, change):
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    options = ("--state-pool", "spare") * (change == "state-pool")
    cluster.run_nsrebuild("plan", *options)
    commit_source_alone(cluster, expected, *options[1:])
    if change == "mds-map":
        recreate_mds_map(cluster)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected)
    assert cluster.query_nsrebuild("status")["job"] == {"state-pool": 1, "mds-map": 2}[change]
    assert_usable(cluster)


def test_publish_refuses_after_a_clean_stop(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/urgent")
        client.make_directories("/other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/urgent/file", b"data")
        client.write_file("/other/removed", b"data")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/urgent")
    remove_interlock(cluster)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.unlink("/other/removed")
        expected = client.snapshot_tree()
    cluster.wait_until_purged()
    set_filesystem_variable(cluster, "down", "true")
    wait_until(lambda: not cluster.get_mds_map()["in"], "rank 0 has stopped")
    cluster.fail_filesystem()

    versions = read_namespace_versions(cluster)
    assert "stale" in cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
    assert read_namespace_versions(cluster) == versions
    cluster.recover_filesystem()
    skip_interlock_errors(cluster)
    assert_trees_equal(assert_usable(cluster), expected)


def test_client_that_the_operator_took_off_the_blocklist_overwrites_nothing(cluster):
    # The client keeps written data in its cache until it is told to flush.
    old_client = cluster.mount_client({"client_oc_max_dirty_age": "3600"})
    descriptor = old_client.open("/file", os.O_CREAT | os.O_WRONLY, 0o644)
    old_client.write(descriptor, b"first", 0)
    old_client.sync_fs()
    old_client.write(descriptor, b"stale", 0)
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_monitor_command("osd blocklist clear")

    cluster.run_nsrebuild("publish", "--yes")
    assert old_client.address in cluster.run_monitor_command("osd dump")["blocklist"]
    with cluster.mount_client() as client:
        client.write_file("/file", b"newer")
    old_client.timeout = 5  # With no session, the call may never return.
    with pytest.raises(OSError):
        old_client.fsync(descriptor, 1)
    with cluster.mount_client() as client:
        assert client.read_file("/file") == b"newer"
