"""Every reopening needs the operator's answer about former clients."""

import pytest

from harness import damage, faults
from harness.golden import STATE_POOL
from test_fencing import connect_idle_client, read_blocklist, run_on_terminal, stop_filesystem
from test_suspended_client import (
    assert_client_overwrites_nothing,
    run_named_steps,
    suspend_client_with_dirty_data,
)

ANNOUNCEMENT = "Without --ambiguous-clients"
CLIENT_QUESTION = "type `blocklist` or `ignore`"


def test_undamaged_filesystem_stays_offline_until_the_answer(cluster):
    cluster.fail_flushed_filesystem()
    stopped = cluster.recover_without_answer()
    assert stopped.stderr.index(ANNOUNCEMENT) < stopped.stderr.index("finished scan")
    status = cluster.query_nsrebuild("status")
    assert status["phase"] == "repaired" and status["clients"]["needs_answer"]

    options = {"client_answer": None, "expected_code": faults.EXIT_PAUSED}
    assert ANNOUNCEMENT in cluster.run_nsrebuild("publish", "--yes", **options).stderr
    # A script's input answers only the confirmation.
    assert ANNOUNCEMENT in cluster.run_nsrebuild("publish", stdin_text="y\nignore\n", **options).stderr
    assert not cluster.get_mds_map()["up"]

    assert ANNOUNCEMENT not in cluster.run_nsrebuild("publish", "--yes", client_answer="ignore").stderr
    assert cluster.get_active_daemons()
    assert not cluster.query_nsrebuild("status")["clients"]["needs_answer"]


@pytest.mark.parametrize(
    "typed_lines, question_count, is_blocklisted",
    [
        (["y", "yes", "confirm", "Blocklist", "y"], 3, True),
        (["y", "", "y", "ignore"], 2, False),
        (["y", "ignore", "y"], 1, False),
    ],
    ids=["mistyped", "deferred", "first-question"],
)
def test_recover_asks_on_a_terminal(cluster, typed_lines, question_count, is_blocklisted):
    cluster.mount_client()
    with connect_idle_client(cluster) as ambiguous_address:
        stop_filesystem(cluster)
        result = run_on_terminal(cluster, "recover", "".join(f"{line}\n" for line in typed_lines).encode())
    assert result.returncode == 0, result.stderr
    assert result.stderr.count(CLIENT_QUESTION) == question_count and ANNOUNCEMENT not in result.stderr
    positions = [result.stderr.index(text) for text in (ambiguous_address, CLIENT_QUESTION, "finished scan")]
    assert positions == sorted(positions)
    assert (ambiguous_address in read_blocklist(cluster)) == is_blocklisted


def test_no_choice_is_offered_without_an_ambiguous_session(start_cluster):
    cluster = start_cluster(cephx=True)
    cluster.fail_flushed_filesystem()
    assert "No ambiguous session is listed" in cluster.run_nsrebuild("plan").stdout
    stopped = run_on_terminal(cluster, "publish", b"y\ny\n\n")
    assert stopped.returncode == faults.EXIT_PAUSED and stopped.stderr.count("type `confirm`") == 2
    assert "`nsrebuild publish --ambiguous-clients ignore" in stopped.stderr
    assert CLIENT_QUESTION not in stopped.stderr and "clients blocklist`" not in stopped.stderr
    assert run_on_terminal(cluster, "publish", b"y\nconfirm\n").returncode == 0
    assert cluster.get_active_daemons()


def test_publish_names_the_ambiguous_sessions_before_it_asks(cluster):
    with connect_idle_client(cluster) as ambiguous_address:
        stop_filesystem(cluster)
        cluster.run_nsrebuild("plan")
        assert run_on_terminal(cluster, "publish", b"y\n\n").returncode == faults.EXIT_PAUSED
        assert cluster.query_nsrebuild("status")["phase"] == "repaired"
        result = run_on_terminal(cluster, "publish", b"y\nblocklist\n")
    assert result.returncode == 0, result.stderr
    assert result.stderr.index(ambiguous_address) < result.stderr.index(CLIENT_QUESTION)
    assert ambiguous_address in read_blocklist(cluster)


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "control"])
def test_recover_with_yes_shows_the_summary(cluster, is_stopped):
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.fail_flushed_filesystem()
    damage.overwrite_journal(cluster, 0)
    result = cluster.recover_without_answer() if is_stopped else cluster.recover_filesystem()
    assert "Lost for good" in result.stdout


@pytest.mark.parametrize("loss", ["job-object", "all-objects"])
def test_stop_outlives_the_loss_of_the_job_object(cluster, loss):
    old_client, descriptor = suspend_client_with_dirty_data(cluster, is_session_saved=False)
    damage.overwrite_journal(cluster, 0)
    cluster.recover_without_answer()
    if loss == "all-objects":
        cluster.run_tool("rados", "purge", STATE_POOL, "--yes-i-really-really-mean-it")
    else:
        namespace = cluster.query_nsrebuild("status")["rados_namespace"]
        cluster.open_pool(STATE_POOL, namespace).remove_object("job")
    run_named_steps(cluster, cluster.recover_without_answer())
    assert_client_overwrites_nothing(cluster, old_client, descriptor)
