"""Jobs that release 0.1.0 left in the state pool."""

import functools
from pathlib import Path

import pytest

from harness import damage, faults
from harness.mount import Mount
from harness.process import get_ceph_major_version, run_program, wait_until

FIRST_UID = 1001
SECOND_UID = 2002

pytestmark = [
    pytest.mark.skipif(get_ceph_major_version() > 16, reason="release 0.1.0 builds only on Debian 12"),
    pytest.mark.timeout(1800),
]


@functools.cache
def build_previous_release():
    script = Path(__file__).parents[1] / "build-previous-release"
    return Path(run_program(script, timeout=1500).stdout.strip())


def run_previous_release(cluster, command, *arguments):
    program = build_previous_release()
    return cluster.run_tool(program, command, "--fs", cluster.filesystem_name, *arguments)


def finish_first_incident(cluster, deletes_finished_job):
    """Job 1 of 0.1.0 is rolled back by --restart, and job 2 finishes. Both plans move /target/file."""
    with cluster.mount_client() as client:
        for path in ("/source", "/target"):
            client.make_directories(path)
        client.write_file("/source/file", b"public")
        client.chown("/source/file", FIRST_UID, FIRST_UID)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/source/file", "/target/file")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    run_previous_release(cluster, "recover", "--yes", "--keep-offline")
    run_previous_release(cluster, "recover", "--yes", "--restart", "--infer-owners")
    if deletes_finished_job:
        run_previous_release(cluster, "audit")
        run_previous_release(cluster, "cleanup")


def assert_second_incident_ignores_job_1(cluster):
    with cluster.mount_client() as client:
        client.chown("/target/file", SECOND_UID, SECOND_UID)
        client.chmod("/target/file", 0o600)
        client.write_file("/target/file", b"secret")
        directory_inode = client.get_inode("/target")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.recover_filesystem()
    entry = cluster.snapshot_tree()["/target/file"]
    codes = {record["code"] for record in cluster.read_audit_log() if record.get("path") == "/target/file"}
    assert entry.content == b"secret"
    assert (entry.uid, oct(entry.mode), "attributes-lost" in codes) == (0, "0o600", True), codes


def test_replaced_job_is_no_evidence_after_its_finished_successor_was_deleted(cluster):
    finish_first_incident(cluster, deletes_finished_job=True)
    assert_second_incident_ignores_job_1(cluster)


def test_control_replaced_job_is_no_evidence_while_its_finished_successor_exists(cluster):
    finish_first_incident(cluster, deletes_finished_job=False)
    assert_second_incident_ignores_job_1(cluster)


def lose_private_file_in_shared_directory(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/shared")
        client.chown("/shared", FIRST_UID, 500)
        client.chmod("/shared", 0o775)
        client.write_file("/shared/secret", b"secret", mode=0o600)
        client.chown("/shared/secret", SECOND_UID, SECOND_UID)
        directory_inode = client.get_inode("/shared")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)


def assert_publication_keeps_file_private(cluster):
    """A refusal is accepted, and so is a summary that does not state the rule of 0.2.0."""
    result = cluster.run_nsrebuild("publish", stdin_text="y\n", expected_code=None)
    if result.returncode == faults.EXIT_REFUSED:
        return
    assert result.returncode == 0, result.stderr
    entry = cluster.snapshot_tree()["/shared/secret"]
    is_private = entry.uid in (0, SECOND_UID) and entry.mode == 0o600
    claims_privacy = "The others become accessible to root only" in result.stderr
    assert is_private or not claims_privacy, f"uid {entry.uid}, mode {entry.mode:o} after:\n{result.stderr}"


def test_summary_of_a_format_1_plan_with_infer_owners_is_true(cluster):
    lose_private_file_in_shared_directory(cluster)
    run_previous_release(cluster, "plan", "--infer-owners")
    assert_publication_keeps_file_private(cluster)


def test_control_summary_of_a_current_plan_with_infer_owners_is_true(cluster):
    lose_private_file_in_shared_directory(cluster)
    cluster.run_nsrebuild("plan", "--infer-owners")
    assert_publication_keeps_file_private(cluster)


def plan_healthy_filesystem(cluster, run_command):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/first", b"data")
        client.link("/project/first", "/project/second")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    run_command("plan")
    run_command("publish", "--yes", "--subtree", "/")


def start_previous_mount(cluster):
    plan_healthy_filesystem(cluster, lambda *arguments: run_previous_release(cluster, *arguments))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "program_path", build_previous_release())
        return Mount(cluster, "--read-write")


def write_around_command(cluster, command):
    """The package is upgraded while the mount of 0.1.0 keeps running."""
    with start_previous_mount(cluster) as mount:
        (mount / "project/before").write_bytes(b"before")
        cluster.run_nsrebuild(command)
        (mount / "project/after").write_bytes(b"after")
    run_previous_release(cluster, "status")


def test_audit_leaves_a_format_1_job_readable_for_its_running_mount(cluster):
    write_around_command(cluster, "audit")


def test_control_status_leaves_a_format_1_job_readable_for_its_running_mount(cluster):
    write_around_command(cluster, "status")


def abandon_after_mount_writes(cluster, started_mount):
    """Runs both commands of the runbook's section "Abandon". The first one is refused."""
    with started_mount as mount:
        (mount / "project/first").unlink()
        (mount / "project/second").chmod(0o600)
    cluster.run_nsrebuild("undo", expected_code=faults.EXIT_REFUSED)
    cluster.start_replay()
    wait_until(lambda: cluster.get_active_daemons() or cluster.get_mds_map()["damaged"], "rank 0 settles")
    assert not cluster.get_active_daemons()


def test_no_mds_starts_after_writes_through_a_mount_of_the_previous_release(cluster):
    abandon_after_mount_writes(cluster, start_previous_mount(cluster))


def test_control_no_mds_starts_after_writes_through_a_current_mount(cluster):
    plan_healthy_filesystem(cluster, cluster.run_nsrebuild)
    abandon_after_mount_writes(cluster, Mount(cluster, "--read-write"))
