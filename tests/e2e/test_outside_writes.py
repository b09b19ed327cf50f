"""Other programs write to the filesystem's pools during a job."""

import contextlib
import itertools
import threading

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.mount import Mount, is_fuse_accessible, read_entry
from harness.objects import format_object_name, read_object_versions
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal


def create_damaged_filesystem(cluster):
    """Returns the tree before the damage."""
    with cluster.mount_client() as client:
        for directory in ("/intact", "/lost"):
            client.make_directories(directory)
            client.write_file(f"{directory}/file", b"data", offset=(4 << 20) - 2)
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/lost"].inode)
    return tree


def read_versions(cluster):
    return [read_object_versions(cluster, pool) for pool in (cluster.metadata_pool, cluster.data_pool)]


def start_until_scanned(cluster, *arguments):
    return faults.start_until_logged(
        cluster, faults.PHASE_LOG_LINES["resolve"], "recover", "--yes", *arguments
    )


@contextlib.contextmanager
def run_other_application(cluster):
    """Keeps creating, overwriting and removing objects in every PG of both pools."""
    pools = [cluster.open_pool(name) for name in (cluster.metadata_pool, cluster.data_pool)]
    should_stop = threading.Event()

    def write_objects():
        for number in itertools.takewhile(lambda _: not should_stop.is_set(), itertools.count()):
            for pool in pools:
                pool.write_full(name := f"rbd_data.10ab.{number % 64:016x}", b"block")
                if number % 3 == 0:
                    pool.remove_object(name)

    thread = threading.Thread(target=write_objects)
    thread.start()
    try:
        yield
        assert thread.is_alive()
    finally:
        should_stop.set()
        thread.join()


@pytest.mark.parametrize("scan_path", ["osd", "agent"])
def test_change_during_an_uninterrupted_job_is_named_and_nothing_is_published(cluster, scan_path):
    tree = create_damaged_filesystem(cluster)
    metadata, data = cluster.open_pool(cluster.metadata_pool), cluster.open_pool(cluster.data_pool)
    file_inode = tree["/intact/file"].inode
    changes = [
        (metadata, format_object_name(tree["/intact"].inode), "written"),
        (data, format_object_name(file_inode, 1), "written"),
        (data, format_object_name(file_inode, 2), "written"),
        (data, format_object_name(file_inode, 2), "removed"),
        (metadata, format_object_name(tree["/intact"].inode), "removed"),
    ]
    for pool, name, action in changes:
        command = start_until_scanned(cluster, "--scan-path", scan_path)
        if action == "removed":
            pool.remove_object(name)
        else:
            pool.set_xattr(name, "scan_ceiling", b"1")
        expected_versions = read_versions(cluster)
        assert f"{action} object {name} in pool" in faults.resume_until_exit(command, faults.EXIT_REFUSED)
        status = cluster.query_nsrebuild("status")
        assert status["plan"] is None and name in status["stale_reason"]
        assert read_versions(cluster) == expected_versions
    cluster.recover_filesystem()
    assert_trees_equal(assert_usable(cluster), tree, DATA_FIELDS)


def test_removal_that_leaves_a_snapshot_whiteout_is_named(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"old", offset=4 << 20)
        client.sync_fs()
        client.mkdir("/directory/.snap/snapshot", 0o755)
        client.write_file("/directory/file", b"new", offset=4 << 20)
        name = format_object_name(client.get_inode("/directory/file"), 1)
    cluster.fail_flushed_filesystem()
    command = start_until_scanned(cluster)
    cluster.open_pool(cluster.data_pool).remove_object(name)
    assert name in cluster.list_objects(cluster.data_pool)
    assert f"removed object {name}" in faults.resume_until_exit(command, faults.EXIT_REFUSED)
    with run_other_application(cluster):
        cluster.recover_filesystem()


def test_other_application_in_the_same_pools_prevents_no_step(cluster):
    tree = create_damaged_filesystem(cluster)
    with run_other_application(cluster):
        start_until_scanned(cluster).kill()
        cluster.run_nsrebuild("plan")
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
        cluster.recover_filesystem()
    assert cluster.query_nsrebuild("status")["job"] == 1
    assert_trees_equal(cluster.snapshot_tree(), tree, DATA_FIELDS)


def test_pg_whose_version_probe_times_out_is_waited_for(start_cluster):
    cluster = start_cluster()
    tree = create_damaged_filesystem(cluster)
    command = faults.start_until_logged(cluster, "stage plan_system_objects accepts", "recover", "--yes")
    name = format_object_name(tree["/intact/file"].inode, 1)
    cluster.open_pool(cluster.data_pool).remove_object(name)
    # With one OSD, the pool's PGs are then inactive.
    for variable in ("size", "min_size"):
        cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var=variable, val="2")
    faults.lift_fault(cluster, "pause", command.pid)
    wait_until(lambda: "cannot read the version of PG" in command.log_path.read_text(), "a probe times out")
    assert cluster.query_nsrebuild("status")["plan"] is None
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="min_size", val="1")
    assert f"removed object {name}" in faults.resume_until_exit(command, faults.EXIT_REFUSED)


@pytest.mark.parametrize("is_written", [False, True])
def test_pg_merge_neither_prevents_sealing_nor_hides_a_write(start_cluster, is_written):
    cluster = start_cluster(pgs=2, manager=True, conf={"mgr_stats_period": 1, "mgr_tick_period": 1})
    tree = create_damaged_filesystem(cluster)
    pool = cluster.open_pool(cluster.data_pool)

    def find_name_in_merged_pg(names):
        for name in names:
            if cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"].endswith(
                ".1"
            ):
                return name

    # The PG that the merge ends gets the higher version.
    foreign_name = find_name_in_merged_pg(f"rbd_data.{number}" for number in itertools.count())
    name = find_name_in_merged_pg(
        format_object_name(tree["/intact/file"].inode, index) for index in itertools.count(2)
    )
    for _ in range(100):
        pool.write_full(foreign_name, b"block")
    command = start_until_scanned(cluster)
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="pgp_num_actual", val="1")
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="pg_num", val="1")
    wait_until(
        lambda: cluster.run_monitor_command("osd pool get", pool=cluster.data_pool, var="pg_num")["pg_num"]
        == 1,
        "the PGs are merged",
    )
    if is_written:
        pool.write_full(name, b"data")
        assert f"written object {name}" in faults.resume_until_exit(command, faults.EXIT_REFUSED)
    else:
        faults.resume_until_exit(command)
        assert_trees_equal(cluster.snapshot_tree(), tree, DATA_FIELDS)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("removes_dirfrag", [False, True])
def test_mount_write_hides_no_outside_write(cluster, removes_dirfrag):
    tree = create_damaged_filesystem(cluster)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/lost")
    if removes_dirfrag:
        damage.delete_dirfrags(cluster, tree["/intact"].inode)
    with Mount(cluster, "--read-write") as mount:
        (mount / "lost/new").write_bytes(b"new")
        (mount / "lost/file").write_bytes(b"shorter")
        tree.update({path: read_entry(mount / path) for path in ("/lost/new", "/lost/file")})
    if removes_dirfrag:
        message = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
        assert f"removed object {format_object_name(tree['/intact'].inode)}" in message
    assert cluster.query_nsrebuild("recover", "--yes")["job"] == 1 + removes_dirfrag
    assert_trees_equal(assert_usable(cluster), tree, DATA_FIELDS)
