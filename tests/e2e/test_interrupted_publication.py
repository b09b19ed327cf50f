"""Former clients, other programs, an MDS and paused commands that act during a publication."""

import contextlib
import signal
import stat
import time

import pytest

from harness import damage, faults, objects
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interlock import remove_interlock, wait_until_mds_is_stopped
from harness.interrupted_jobs import commit_source_alone, create_files, create_lost_renames
from harness.mount import Mount, is_fuse_accessible
from harness.process import run_program, wait_until
from harness.tree import find_paths, list_differences

requires_fuse = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

# Sends SIGSTOP to its own process once, just before the monitor command `fs set joinable true`.
STOP_BEFORE_JOINABLE_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  static int has_stopped;
  static const char text[] = "\"val\":\"true\",\"var\":\"joinable\"";
  for (size_t index = 0; index < message->msg_iovlen; ++index) {
    const struct iovec* part = &message->msg_iov[index];
    if (memmem(part->iov_base, part->iov_len, text, sizeof(text) - 1) && !has_stopped++) raise(SIGSTOP);
  }
  ssize_t (*original)(int, const struct msghdr*, int) = dlsym(RTLD_NEXT, "sendmsg");
  return original(descriptor, message, flags);
}
"""


def recover_after_refusal(cluster):
    """Follows the error message of a stale job."""
    if cluster.recover_filesystem(expected_code=None).returncode != 0:
        cluster.fail_filesystem()
        cluster.recover_filesystem("--restart")


def check_outside_removal(cluster, publishes_subtree):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    if publishes_subtree:
        cluster.run_nsrebuild("publish", "--yes", "--subtree", "/target")
    damage.delete_dirfrags(cluster, tree["/target/directory"].inode)
    recover_after_refusal(cluster)
    paths = find_paths(cluster.snapshot_tree(), tree["/target/directory/nested"].inode)
    assert len(paths) == 1, "a file with a readable backtrace has no path"


def test_dirfrag_that_another_program_removes_in_mid_publication_is_rebuilt(cluster):
    check_outside_removal(cluster, publishes_subtree=True)


def test_control_dirfrag_that_another_program_removes_before_publication(cluster):
    check_outside_removal(cluster, publishes_subtree=False)


def create_stale_metadata(cluster):
    """The metadata pool is consistent, but only a backtrace records the move of /source/file to /target."""
    with cluster.mount_client() as client:
        create_files(client)
    cluster.fail_flushed_filesystem()
    export_path = cluster.directory / "export"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", export_path)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/file")
        for _ in range(10):
            client.rename("/target/file", "/target/temporary")
            client.rename("/target/temporary", "/target/file")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", export_path)


def check_mds_under_paused_publisher(cluster, resumes_publisher):
    create_stale_metadata(cluster)
    cluster.run_nsrebuild("plan")
    publisher = faults.start_until_logged(cluster, "starting with mds0_sessionmap", "publish", "--yes")
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    cluster.wait_until_active()
    with cluster.mount_client() as client:
        client.symlink("acknowledged", "/target/new-symlink")
        client.write_file("/target/new-file", b"acknowledged")
        client.chmod("/source/file", 0o600)
        client.sync_fs()
        inodes = list(map(client.get_inode, ("/source/file", "/target/new-symlink", "/target/new-file")))
    versions = objects.read_namespace_versions(cluster)
    if resumes_publisher:
        publisher.send_signal(signal.SIGCONT)
        publisher.wait(60)
    else:
        publisher.kill()
    written_objects = sorted(objects.read_namespace_versions(cluster).items() - versions.items())
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    tree = cluster.snapshot_tree()
    actual = {
        "modes": [oct(tree[path].mode) for path in find_paths(tree, inodes[0])],
        "new paths": [find_paths(tree, inode) for inode in inodes[1:]],
    }
    print("written under the MDS:", written_objects)
    assert actual == {"modes": ["0o600"], "new paths": [["/target/new-symlink"], ["/target/new-file"]]}


def test_operations_of_an_mds_survive_a_publisher_that_resumes(cluster):
    check_mds_under_paused_publisher(cluster, resumes_publisher=True)


def test_control_operations_of_an_mds_survive_a_killed_publisher(cluster):
    check_mds_under_paused_publisher(cluster, resumes_publisher=False)


def test_no_mds_serves_under_a_publisher_that_is_paused_before_a_dirfrag(start_cluster):
    cluster = start_cluster(ranks=2)
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    publisher = faults.start_until_logged(cluster, faults.WRITE_LOG_LINE, "publish", "--yes")
    cluster.start_replay()
    wait_until_mds_is_stopped(cluster)
    cluster.fail_filesystem()
    cluster.skip_mds_logs()
    faults.resume_until_exit(publisher)
    assert cluster.query_nsrebuild("status")["job"] == 1
    assert list_differences(cluster.snapshot_tree(), tree) == []


def check_move_log(cluster, corrupts_move_log, before_corruption=lambda: None):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, tree)
    remove_interlock(cluster)
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    cluster.wait_until_active()
    cluster.fail_filesystem()
    before_corruption()
    if corrupts_move_log:
        pool = cluster.open_pool(STATE_POOL, "fs1.job1")
        for key, value in objects.read_omap(pool, "moves.0").items():
            with objects.rados.WriteOpCtx() as operation:
                pool.set_omap(operation, (key,), (value[:-1] + bytes([value[-1] ^ 1]),))
                pool.operate_write_op(operation, "moves.0")
    cluster.recover_filesystem()
    assert list_differences(cluster.snapshot_tree(), tree) == []


def test_corrupt_move_log_loses_no_attribute_that_the_plan_has(cluster):
    check_move_log(cluster, corrupts_move_log=True)


def test_move_log_that_is_corrupted_after_the_replacement_loses_no_attribute(cluster):
    def replace_job():
        faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan").kill()

    check_move_log(cluster, corrupts_move_log=True, before_corruption=replace_job)


def test_control_intact_move_log(cluster):
    check_move_log(cluster, corrupts_move_log=False)


def check_late_joinable(cluster, resumes_coordinator):
    create_lost_renames(cluster, Cluster.fail_filesystem)
    library = cluster.directory / "stop_before_joinable.so"
    run_program(
        "cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl", stdin_text=STOP_BEFORE_JOINABLE_SOURCE
    )
    coordinator = cluster.start_nsrebuild("recover", "--yes", environment={"LD_PRELOAD": str(library)})
    wait_until(lambda: faults.is_stopped(coordinator), "the coordinator stops before `joinable true`")
    cluster.recover_filesystem("--restart", "--keep-offline")
    assert cluster.query_nsrebuild("status")["job"] == 2
    coordinator.send_signal(signal.SIGCONT if resumes_coordinator else signal.SIGKILL)
    coordinator.wait(60)
    assert coordinator.returncode != 0, coordinator.log_path.read_text()[-400:]
    if resumes_coordinator:
        # The process may have exited before its messenger thread sent the command.
        cluster.start_replay()
        wait_until_mds_is_stopped(cluster)
    assert not cluster.get_mds_map()["up"], "an MDS holds a rank, although job 2 keeps the filesystem offline"
    assert "Restored" in cluster.run_nsrebuild("undo").stdout


def test_paused_coordinator_of_an_earlier_job_starts_no_mds(cluster):
    check_late_joinable(cluster, resumes_coordinator=True)


def test_control_killed_coordinator_of_an_earlier_job(cluster):
    check_late_joinable(cluster, resumes_coordinator=False)


def check_late_creation(cluster, kills_writer):
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        client.write_file("/lost/file", b"data")
        inode = client.get_inode("/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    expected_names = cluster.list_objects(cluster.metadata_pool)
    name = objects.format_object_name(inode)
    cluster.run_nsrebuild("plan")
    writer = faults.start_until_logged(cluster, name, "publish", "--yes", "--max-ops", 20)
    cluster.run_nsrebuild("undo", "--yes")
    assert cluster.list_objects(cluster.metadata_pool) == expected_names
    writer.send_signal(signal.SIGCONT)
    while kills_writer and writer.poll() is None:
        with contextlib.suppress(objects.rados.ObjectNotFound):
            cluster.open_pool(cluster.metadata_pool).stat(name)
            writer.kill()
    writer.wait(60)
    assert cluster.list_objects(cluster.metadata_pool) == expected_names


def test_late_writer_that_is_killed_leaves_no_object_after_undo(cluster):
    check_late_creation(cluster, kills_writer=True)


def test_control_late_writer_that_exits(cluster):
    check_late_creation(cluster, kills_writer=False)


def check_name_count(cluster, subtree):
    create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    with Mount(cluster) as mount:
        time.sleep(5)
        paths = [path for path in ("/source/file", "/target/file") if (mount / path).exists()]
        assert len(paths) == 1, f"the moved file has the paths {paths}"
        assert stat.S_ISREG((mount / paths[0]).stat().st_mode)


@requires_fuse
@pytest.mark.parametrize("subtree", ["/source", "/target"])
def test_moved_file_has_one_name_after_a_subtree_is_published(cluster, subtree):
    check_name_count(cluster, subtree)


@requires_fuse
def test_control_moved_file_has_one_name_after_the_root_is_published(cluster):
    check_name_count(cluster, "/")


def check_interrupt(cluster, log_line):
    create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.recover_filesystem("--keep-offline")
    command = faults.start_until_logged(cluster, log_line, "recover", "--yes", "--restart", "--keep-offline")
    faults.start_agent(cluster, "host0")
    command.send_signal(signal.SIGINT)
    command.send_signal(signal.SIGCONT)
    exit_code = command.wait(60)
    versions = objects.read_namespace_versions(cluster)
    time.sleep(15)
    written_count = len(objects.read_namespace_versions(cluster).items() - versions.items())
    assert (exit_code, written_count) == (faults.EXIT_PAUSED, 0), "exit code, and later object writes"


def test_sigint_pauses_the_rollback_of_a_replaced_job(cluster):
    check_interrupt(cluster, "its writes are rolled back")


def test_control_sigint_pauses_the_scan_of_the_new_job(cluster):
    check_interrupt(cluster, "phase scan:")
