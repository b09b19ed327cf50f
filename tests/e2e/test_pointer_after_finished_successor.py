"""A replaced job that has lost its job object must be no evidence in a later incident."""

import os
import signal
import stat

import pytest

from harness import damage, faults
from harness.cluster import Cluster
from harness.golden import STATE_POOL
from harness.interrupted_jobs import commit_source_alone, create_lost_renames, write_through_mount
from harness.mount import is_fuse_accessible
from harness.process import wait_until
from test_outdated_move_log import SECRET, list_findings


def interrupt_activation(cluster):
    """Interrupts `publish` while it waits for an MDS daemon, and then starts the daemons."""
    wait_until(lambda: len(cluster.run_monitor_command("fs dump")["standbys"]) == 2, "both are standbys")
    for path in (cluster.directory / "run").glob("mds.*.pid"):
        os.kill(cluster.get_daemon_pid(path.stem), signal.SIGTERM)
    wait_until(lambda: not cluster.run_monitor_command("fs dump")["standbys"], "no standby remains")
    cluster.stop_daemons("mds")
    command = cluster.start_nsrebuild("publish", "--yes", "--ambiguous-clients=ignore")
    wait_until(lambda: "MDS ranks to become active" in command.log_path.read_text(), "it waits for an MDS")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == faults.EXIT_PAUSED
    cluster.start_daemons("mds")
    cluster.wait_until_active()


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_job_object_lost", [True, False], ids=["job-object", "control"])
def test_earlier_owner_and_mode_do_not_return(cluster, is_job_object_lost):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.run_nsrebuild("plan")
    commit_source_alone(cluster, tree)
    write_through_mount(cluster, tree)
    cluster.run_nsrebuild("plan", "--restart", "--ambiguous-clients=ignore")
    interrupt_activation(cluster)
    if is_job_object_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("job")
    cluster.run_nsrebuild("cleanup", "--discard-audit-log")
    with cluster.mount_client() as client:
        client.chown("/target/file", 3003, 3003)
        client.chmod("/target/file", 0o600)
        client.write_file("/target/file", SECRET)
        client.sync_fs()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/target"].inode)

    cluster.recover_filesystem("--ambiguous-clients=ignore")

    entry = cluster.snapshot_tree()["/target/file"]
    findings = list_findings(cluster, entry.inode)
    assert entry.content == SECRET
    assert (entry.uid, stat.S_IMODE(entry.mode)) in ((0, 0o600), (3003, 0o600)), findings
