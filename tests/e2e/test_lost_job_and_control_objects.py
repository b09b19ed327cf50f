"""The move log and the orphan directories are evidence even if both the job and control objects are lost."""

import pytest

from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interrupted_jobs import create_lost_renames, publish_source, write_through_mount
from harness.mount import Mount, is_fuse_accessible
from harness.tree import assert_trees_equal, exclude_subtree

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def replace_job_without_objects(cluster, object_names):
    """Returns the expected tree."""
    expected = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    write_through_mount(cluster, expected)
    publish_source(cluster, expected)
    for name in object_names:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object(name)
    cluster.recover_filesystem("--restart")
    return expected


@pytest.mark.parametrize(
    "object_names",
    [("job", "recovery_control"), ("job",), ("recovery_control",)],
    ids=["both", "control-job-object", "control-control-object"],
)
def test_replacement_reads_the_surviving_state(cluster, object_names):
    expected = replace_job_without_objects(cluster, object_names)
    assert_trees_equal(cluster.snapshot_tree(), expected)


def test_moves_and_orphans_are_read_without_both_objects(cluster):
    expected = replace_job_without_objects(cluster, ("job", "recovery_control"))
    tree = cluster.snapshot_tree()
    assert expected.pop("/healthy/reused").inode in {entry.inode for entry in tree.values()}
    assert_trees_equal(exclude_subtree(exclude_subtree(tree, "/lost+found"), "/healthy/reused"), expected)


def test_unlink_by_an_mds_outranks_the_mount_of_an_earlier_incident(cluster):
    """The last writer of /directory's dirfrag is that mount's job, and only the journal has the unlink."""
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/first", b"data")
        client.link("/first", "/directory/second")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "directory/created").write_bytes(b"data")
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.unlink("/directory/second")
        client.make_directories("/other")
        client.write_file("/other/deleted", b"data")
    cluster.run_mds_command(0, "flush_path", path="/first")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/other")
    with Mount(cluster, "--read-write") as mount:
        (mount / "other/deleted").unlink()
    for name in ("job", "recovery_control"):
        cluster.open_pool(STATE_POOL, "fs1.job2").remove_object(name)
    cluster.recover_filesystem("--restart")
    assert sorted(cluster.snapshot_tree()) == ["/", "/directory", "/directory/created", "/first", "/other"]
