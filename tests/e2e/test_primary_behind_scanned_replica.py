"""The primary's copy of a data object differs from the replica that is scanned in place of it.

The command reads only the replica's devices, as if the agent on the primary's host were dead.
"""

import json

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.pgs import stop_osd
from harness.scan_paths import PlanResult, restrict_devices
from test_replica_copies import locate_object, restart_after_edits, start_osd

CONTENT = bytes(range(256)) * (5 << 12)  # Two objects.


def lose_directory(cluster):
    """Returns the inode of its file."""
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/sample", CONTENT)
        directory, file = client.get_inode("/lost"), client.get_inode("/lost/sample")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    return file


def make_backtrace_edit(cluster, name):
    """Returns the arguments of ceph-objectstore-tool that store a valid backtrace with another name."""
    path = cluster.directory / "parent"
    path.write_bytes(
        cluster.open_pool(cluster.data_pool).get_xattr(name, "parent").replace(b"sample", b"simple")
    )
    return "set-attr", "_parent", path


@pytest.mark.parametrize("has_backtrace", [True, False], ids=["backtrace", "no_backtrace"])
def test_object_that_only_the_primary_lacks_is_noticed(start_cluster, has_backtrace):
    """The scan leaves an object without a backtrace to the primary."""
    cluster = start_cluster(osds=3, replicas=3, pgs=1)
    name = format_object_name(lose_directory(cluster))
    if not has_backtrace:
        cluster.open_pool(cluster.data_pool).rm_xattr(name, "parent")
    pg_id, (primary, *replicas) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], pool=cluster.data_pool)

    options = restrict_devices(cluster, *replicas)
    result = cluster.recover_filesystem(*options, expected_code=faults.EXIT_REFUSED)
    assert f"copies differ. Repair the PGs {pg_id};" in result.stderr


@pytest.mark.parametrize("difference", ["backtrace", "last_object_size"])
def test_other_valid_attributes_give_no_other_plan(start_cluster, difference):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    name = format_object_name(lose_directory(cluster), 0 if difference == "backtrace" else 1)
    pg_id, (_, replica) = locate_object(cluster, name, cluster.data_pool)
    edit = make_backtrace_edit(cluster, name) if difference == "backtrace" else ("set-size", "100")
    restart_after_edits(cluster, replica, [(name, *edit)], pool=cluster.data_pool)

    options = restrict_devices(cluster, replica)
    refusal = cluster.run_nsrebuild("plan", *options, expected_code=faults.EXIT_REFUSED).stderr
    assert f"copies differ. Repair the PGs {pg_id};" in refusal
    refusal = cluster.run_nsrebuild("plan", "--restart", expected_code=faults.EXIT_REFUSED).stderr
    assert "the copies of an object still differ" in refusal


def test_difference_is_noticed_after_the_scanned_replicas_agent_has_died(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    name = format_object_name(lose_directory(cluster))
    pg_id, (_, replica) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(
        cluster, replica, [(name, *make_backtrace_edit(cluster, name))], pool=cluster.data_pool
    )
    command = faults.start_until_logged(
        cluster, "stage scan_journals accepts", "plan", *restrict_devices(cluster, replica)
    )
    command.kill()
    command.wait()
    refusal = cluster.run_nsrebuild("plan", expected_code=faults.EXIT_REFUSED).stderr
    assert f"copies differ. Repair the PGs {pg_id};" in refusal


def test_clone_with_another_valid_backtrace_does_not_change_the_plan(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/sample", b"data")
        directory, name = client.get_inode("/lost"), format_object_name(client.get_inode("/lost/sample"))
        client.sync_fs()
        cluster.flush_journals()
        client.mkdir("/.snap/daily", 0o755)
        client.write_file("/lost/sample", b"later data")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory)
    _, (_, replica) = locate_object(cluster, name, cluster.data_pool)
    edit = make_backtrace_edit(cluster, name)
    stop_osd(cluster, replica)
    tool = ("ceph-objectstore-tool", "--no-mon-config", "--data-path", cluster.directory / f"osd.{replica}")
    listing = cluster.run_tool(*tool, "--op", "list", name).stdout.splitlines()
    (clone,) = (line for line in listing if json.loads(line)[1]["snapid"] > 0)
    cluster.run_tool(*tool, clone, *edit)
    start_osd(cluster, replica)

    expected = PlanResult(cluster, "--scan-path", "agent").content
    assert PlanResult(cluster, *restrict_devices(cluster, replica)).content == expected
