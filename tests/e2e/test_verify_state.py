"""Where `verify` stores its state, that `cleanup` deletes it, and that any concurrent write is noticed."""

import pytest

from harness import damage, faults
from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until
from test_snapshot_evidence import has_queued_removal


def repair_filesystem(cluster, *options):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_filesystem()
    cluster.recover_filesystem("--keep-offline", *options)


@pytest.mark.parametrize("options", [(), ("--state-pool", "spare")], ids=["recorded-pool", "control"])
def test_verify_uses_the_pool_of_the_last_job_that_wrote(cluster, options):
    repair_filesystem(cluster, "--state-pool", "spare")
    assert cluster.query_nsrebuild("status", *options)["phase"] == "repaired"
    cluster.run_nsrebuild("verify", *options)
    assert STATE_POOL not in cluster.run_monitor_command("osd pool ls")


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "control"])
def test_cleanup_leaves_no_state_of_a_verification(cluster, is_killed):
    repair_filesystem(cluster)
    command = faults.start_until_logged(cluster, "accepts a commit", "verify")
    if is_killed:
        command.kill()
        command.wait()
    else:
        faults.resume_until_exit(command)
    cluster.run_nsrebuild("publish", "--yes")
    assert cluster.query_nsrebuild("cleanup", "--discard-audit-log")["remaining_jobs"] == []
    assert cluster.list_objects(STATE_POOL, "fs1.verify") == []


@pytest.mark.parametrize("other_command, exit_code", [("undo", faults.EXIT_REFUSED), ("audit", 0)])
def test_verify_has_no_result_if_a_job_writes_meanwhile(cluster, other_command, exit_code):
    repair_filesystem(cluster)
    command = faults.start_until_logged(cluster, "accepts a commit", "verify")
    cluster.run_nsrebuild(other_command)
    faults.resume_until_exit(command, exit_code)


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_verify_has_no_result_if_a_mount_writes_meanwhile(cluster):
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "first").write_bytes(b"data")
        command = faults.start_until_logged(cluster, "accepts a commit", "verify")
        (mount / "second").write_bytes(b"data")
    faults.resume_until_exit(command, faults.EXIT_REFUSED)

    command = faults.start_until_logged(cluster, "accepts a commit", "verify")
    with Mount(cluster) as mount:
        assert (mount / "second").read_bytes() == b"data"
    faults.resume_until_exit(command)


def test_verify_has_no_result_if_another_program_changes_an_object_meanwhile(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
        file_object = format_object_name(client.get_inode("/file"))
    cluster.fail_flushed_filesystem()
    metadata_pool, data_pool = cluster.open_pool(cluster.metadata_pool), cluster.open_pool(cluster.data_pool)

    def verify_during(change, expected_code):
        """The stage `verify_inodes` follows the scan."""
        command = faults.start_until_logged(cluster, "stage verify_inodes accepts", "verify")
        change()
        return faults.resume_until_exit(command, expected_code)

    verify_during(lambda: data_pool.write_full("rbd_data.1", b"another application"), 0)
    for change, message in (
        (lambda: data_pool.write_full("10000ffffff.00000000", b"new"), "written object 10000ffffff.00000000"),
        (lambda: data_pool.remove_object(file_object), f"removed object {file_object}"),
        (lambda: damage.delete_dentry(cluster, 1, "file"), "written object 1.00000000"),
        (lambda: metadata_pool.remove_object("mds_snaptable"), "removed object mds_snaptable"),
    ):
        assert message in verify_during(change, faults.EXIT_REFUSED)


def test_whiteouts_and_their_trimming_are_no_change_during_verify(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data", offset=4 << 20)
        name = format_object_name(client.get_inode("/project/file"), 1)
        client.sync_fs()
        client.mkdir("/project/.snap/daily", 0o755)
        client.unlink("/project/file")
    cluster.wait_until_purged()
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.rmdir("/project/.snap/daily")
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()

    def trim_whiteout():
        cluster.run_monitor_command("osd unset", key="nosnaptrim")
        wait_until(lambda: name not in cluster.list_objects(cluster.data_pool), "the whiteout is trimmed")

    for change in (lambda: None, trim_whiteout):
        assert name in cluster.list_objects(cluster.data_pool)
        command = faults.start_until_logged(cluster, "stage verify_inodes accepts", "verify")
        change()
        # Every PG peers, and is compared.
        cluster.stop_daemons("osd")
        cluster.start_daemons("osd")
        assert "stage compare_objects" in faults.resume_until_exit(command)
