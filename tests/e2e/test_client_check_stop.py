"""Commands around the stop for the client check, which follows a destroyed journal."""

import pytest

from harness import damage
from test_suspended_client import (
    assert_client_overwrites_nothing,
    run_named_steps,
    suspend_client_with_dirty_data,
)


def destroy_journal(cluster):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    damage.overwrite_journal(cluster, 0)


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "control"])
def test_recover_with_yes_shows_the_summary(cluster, is_stopped):
    destroy_journal(cluster)
    results = [cluster.recover_without_answer()] if is_stopped else []
    command = "publish" if is_stopped else "recover"
    results.append(cluster.run_nsrebuild(command, "--yes", "--ambiguous-clients=ignore", expected_code=0))
    assert any("Lost for good" in result.stdout + result.stderr for result in results)


@pytest.mark.parametrize("is_job_kept", [True, False], ids=["undone-job", "control"])
def test_later_incident_without_damage_needs_no_answer(cluster, is_job_kept):
    destroy_journal(cluster)
    cluster.recover_without_answer()
    cluster.run_nsrebuild("undo")
    if not is_job_kept:
        cluster.run_nsrebuild("cleanup", "--discard-audit-log")
    cluster.reset_journal()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/later", b"data")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem(expected_code=0)


@pytest.mark.parametrize("loss", ["job-object", "all-objects", "control"])
def test_stop_outlives_the_loss_of_the_job_object(cluster, loss):
    old_client, descriptor = suspend_client_with_dirty_data(cluster, is_session_saved=False)
    damage.overwrite_journal(cluster, 0)
    cluster.recover_without_answer()
    if loss == "all-objects":
        cluster.run_tool("rados", "purge", "nsrebuild.cephfs", "--yes-i-really-really-mean-it")
    elif loss == "job-object":
        namespace = cluster.query_nsrebuild("status")["rados_namespace"]
        cluster.open_pool("nsrebuild.cephfs", namespace).remove_object("job")
    if (result := cluster.recover_without_answer(expected_code=None)).returncode != 0:
        run_named_steps(cluster, result)
    assert_client_overwrites_nothing(cluster, old_client, descriptor)


def test_lost_dirfrags_alone_need_no_answer(cluster):
    """The harness answers for any damage by the lab, so no other test would notice a needless stop there."""
    cluster.run_lab("generate", "--objects", 5000)
    cluster.run_lab("damage", "--destroyed-journals", 0)
    cluster.recover_filesystem(expected_code=0)
