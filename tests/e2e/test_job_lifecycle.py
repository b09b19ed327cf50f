"""Pausing, sharing, replacing, undoing and deleting a job, and damage to the job's own state."""

import signal
import time
from posixpath import dirname

import pytest
import rados

from harness import damage, faults
from harness.checks import assert_scrub_clean, assert_usable
from harness.objects import read_namespace_versions, read_object, read_object_versions
from harness.interlock import remove_interlock
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, is_within

STATE_POOL = "nsrebuild.cephfs"
OBJECT_COUNT = 4000


@pytest.fixture
def damaged_cluster(start_cluster):
    cluster = start_cluster(ranks=2)
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)
    return cluster


def read_all_versions(cluster):
    return {**read_namespace_versions(cluster), **read_object_versions(cluster, cluster.metadata_pool)}


def list_runs(cluster):
    namespace = cluster.query_nsrebuild("status")["rados_namespace"]
    names = [name for name in cluster.list_objects(STATE_POOL, namespace) if name.startswith("run")]
    return cluster.open_pool(STATE_POOL, namespace), names


def damage_runs(cluster):
    """Alternately deletes a run object and inverts its bytes."""
    pool, names = list_runs(cluster)
    assert len(names) >= 2
    for name in names[::2]:
        pool.remove_object(name)
    for name in names[1::2]:
        pool.write_full(name, bytes(byte ^ 0xFF for byte in read_object(pool, name)))


def assert_recovered(cluster, job_number=1):
    """Reopens a filesystem that the job has repaired with --keep-offline."""
    cluster.run_lab("check")
    cluster.recover_filesystem()
    assert_scrub_clean(cluster)
    status = cluster.query_nsrebuild("status")
    assert (status["job"], status["phase"], status["fenced"]) == (job_number, "finished", [])


def start_mds(cluster):
    """The damage keeps the ranks from becoming active, but a daemon takes each of them."""
    remove_interlock(cluster)
    epoch = cluster.get_mds_map()["last_failure_osd_epoch"]
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    wait_until(
        lambda: (mds_map := cluster.get_mds_map())["up"] or mds_map["last_failure_osd_epoch"] != epoch,
        "an MDS takes a rank",
    )


def test_plan_is_published_only_after_confirmation(damaged_cluster):
    cluster = damaged_cluster
    expected_versions = read_all_versions(cluster)
    for answer in ["", "no\n"]:
        result = cluster.run_nsrebuild("recover", stdin_text=answer, expected_code=faults.EXIT_PAUSED)
        assert "\nDamaged: " in result.stderr and " dirfrag" in result.stderr
    assert read_all_versions(cluster) == expected_versions
    cluster.run_nsrebuild("publish", "--keep-offline", stdin_text=" Yes\r\n")
    assert_recovered(cluster)


def test_subtree_is_published_first_without_reopening(damaged_cluster):
    cluster = damaged_cluster
    assert "no job" in cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
    cluster.run_nsrebuild("plan")
    entries = cluster.query_nsrebuild("status")["fenced"]
    fenced = [entry["path"] for entry in entries]
    result = cluster.run_nsrebuild(
        "publish", "--yes", "--subtree", "/typo", expected_code=faults.EXIT_REFUSED
    )
    assert "not in the repaired tree" in result.stderr
    path = max(fenced, key=lambda path: path.count("/"))
    outcome = cluster.run_nsrebuild("publish", "--yes", "--subtree", f"{path[1:]}//").stdout
    assert "Published" in outcome and f" {path}." in outcome
    remaining = [entry["path"] for entry in cluster.query_nsrebuild("status")["fenced"]]
    assert remaining and set(remaining) <= set(fenced) - {path}
    # A rebuilt or moved ancestor becomes visible only with its parent.
    fencing = [entry["path"] for entry in entries if entry["includes_descendants"]]
    top_path = min([path, *(dirname(above) for above in fencing if is_within(path, above))], key=len)
    expected = {other for other in fenced if is_within(path, other) and is_within(other, top_path)}
    assert set(fenced) - set(remaining) == expected
    assert not cluster.get_mds_map()["up"]
    cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    assert_recovered(cluster)


def test_sigint_pauses_the_job_for_all_agents(damaged_cluster):
    cluster = damaged_cluster
    faults.start_agent(cluster, "host0")
    # With no MDS daemon, the request cannot end before the signal is handled.
    cluster.stop_daemons("mds")
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["resolve"], "recover", "--yes")
    command.send_signal(signal.SIGINT)
    assert "repeat the command" in faults.resume_until_exit(command, faults.EXIT_PAUSED)
    assert cluster.query_nsrebuild("status")["state"] == "paused"
    cluster.start_daemons("mds")
    cluster.recover_filesystem()
    assert_scrub_clean(cluster)
    assert cluster.query_nsrebuild("status")["job"] == 1


def test_idle_agent_sends_no_monitor_command_and_joins_each_job(start_cluster):
    # At this level a monitor logs each command that it receives.
    cluster = start_cluster(ranks=2, conf={"debug_mon": 1, "mon_allow_pool_delete": "true"})
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)

    def count_commands():
        text = next(cluster.directory.glob("log/mon.*.log")).read_text()
        return text.count('"fs dump"') + text.count('"osd pool ls"')

    agent = faults.start_agent(cluster, "host0")
    for round_number in (1, 2):
        # The second round begins with a watch on a deleted pool.
        cluster.run_nsrebuild("plan")
        wait_until(
            lambda: agent.log_path.read_text().count("serving job 1") == round_number, "the agent joins"
        )
        cluster.run_monitor_command(
            "osd pool rm", pool=STATE_POOL, pool2=STATE_POOL, yes_i_really_really_mean_it=True
        )
    time.sleep(6)
    expected_count = count_commands()
    time.sleep(3)
    assert count_commands() == expected_count > 0 and agent.poll() is None


def test_two_operators_get_one_job(damaged_cluster):
    cluster = damaged_cluster
    commands = [cluster.start_nsrebuild("recover", "--yes", "--keep-offline") for _ in range(2)]
    for command in commands:
        assert "Job 1 " in faults.resume_until_exit(command)
    assert_recovered(cluster)


def test_killed_command_resumes_waiting_for_the_ranks(damaged_cluster):
    cluster = damaged_cluster
    for name in cluster.run_monitor_command("fs dump")["standbys"]:
        cluster.stop_daemons("mds." + name["name"])
        cluster.run_monitor_command("mds fail", role_or_gid=name["name"])
    command = cluster.start_nsrebuild("recover", "--yes")
    wait_until(lambda: "start more MDS daemons" in command.log_path.read_text(), "recover asks for daemons")
    command.kill()
    cluster.start_daemons("mds")
    cluster.wait_until_active()
    assert cluster.query_nsrebuild("recover", "--yes")["job"] == 1
    assert_scrub_clean(cluster)


@pytest.mark.parametrize("phase", ["scan", "plan", "write", "publish", "reopen"])
def test_mds_in_mid_job_is_detected(damaged_cluster, phase):
    cluster = damaged_cluster
    log_line = faults.PHASE_LOG_LINES.get(phase, faults.WRITE_LOG_LINE)
    command = faults.start_until_logged(cluster, log_line, "recover", "--yes")
    start_mds(cluster)
    if phase == "write":
        # A publisher's MDS map expires after a second, so it stops after the batch that it has begun.
        time.sleep(1)
    assert "is stale" in faults.resume_until_exit(command, faults.EXIT_REFUSED)
    status = cluster.query_nsrebuild("status")
    assert status["stale_reason"] and (status["plan"] is None) == (phase in ("scan", "plan"))
    cluster.fail_filesystem()
    cluster.recover_filesystem("--keep-offline")
    assert_recovered(cluster, job_number=2)


def test_plan_is_not_published_after_an_mds_ran_and_stopped(damaged_cluster):
    cluster = damaged_cluster
    cluster.run_nsrebuild("plan")
    cluster.fail_filesystem()
    assert cluster.query_nsrebuild("status")["stale_reason"] is None
    start_mds(cluster)
    cluster.fail_filesystem()
    expected_versions = read_all_versions(cluster)
    result = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED)
    assert "an MDS has run" in result.stderr
    assert read_all_versions(cluster) == expected_versions


def test_plan_is_replaced_after_new_damage(start_cluster):
    cluster = start_cluster(ranks=2)
    cluster.run_lab("generate", "--objects", OBJECT_COUNT)
    assert cluster.query_nsrebuild("plan")["plan"]["object_change_count"] == 0
    cluster.stop_daemons("osd")
    cluster.start_daemons("osd")
    assert cluster.query_nsrebuild("plan")["job"] == 1
    cluster.run_lab("damage", "--lost-dirfrags", 3, "--renames", 0, "--destroyed-journals", 0)
    assert "is stale" in cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED).stderr
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline")
    assert_recovered(cluster, job_number=2)


@pytest.mark.parametrize("point", ["scanning", "repaired"])
def test_job_is_not_resumed_after_an_outside_write(start_cluster, point):
    cluster = start_cluster(cephx=True)
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"data")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    key = cluster.create_key("limited", 'allow rw, allow command "auth get"', "allow rw")
    if point == "scanning":
        command = faults.start_until_logged(
            cluster, faults.PHASE_LOG_LINES["resolve"], "recover", "--yes", *key
        )
        command.kill()
    else:
        cluster.run_nsrebuild("recover", "--yes", "--keep-offline", *key)
    damage.delete_dirfrags(cluster, expected["/directory"].inode)
    if point == "repaired":
        result = cluster.run_nsrebuild("publish", "--yes", *key, expected_code=faults.EXIT_REFUSED)
        assert "since the repair ended" in result.stderr
    assert "job 1 is stale and is replaced" in cluster.recover_filesystem(*key).stderr
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_pg_split_does_not_make_a_plan_stale(damaged_cluster):
    cluster = damaged_cluster
    cluster.run_nsrebuild("plan")
    cluster.run_monitor_command("osd pool set", pool=cluster.data_pool, var="pg_num_actual", val="13")
    cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
    assert_recovered(cluster)


@pytest.mark.parametrize(
    "monitor_capability",
    ["allow rw, allow command sessions, allow command 'auth get'", "allow rw, allow command sessions"],
    ids=["readable-key", "unreadable-key"],
)
def test_client_of_a_destroyed_journal_is_blocklisted(start_cluster, monitor_capability):
    cluster = start_cluster(cephx=True)
    cluster.flush_journals()
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/", "rw", "-o", keyring_path)
    client = cluster.mount_client({"id": "user", "keyring": str(keyring_path)})
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0, include_header=True)
    damage.delete_objects(cluster, ["mds0_sessionmap"])
    cluster.run_tool("ceph", "osd", "pool", "create", STATE_POOL)
    operator_key = cluster.create_key("operator", monitor_capability, "allow rw")
    ambiguous = cluster.query_nsrebuild("plan", *operator_key)["clients"]["ambiguous"]
    if "auth get" not in monitor_capability:
        # An unreadable key may also serve RBD, so the operator decides.
        assert client.address in [entry["address"] for entry in ambiguous]
        assert client.address not in cluster.run_monitor_command("osd dump")["blocklist"]
        cluster.recover_without_answer(*operator_key)
        assert not cluster.get_mds_map()["up"]
        cluster.recover_filesystem(*operator_key, client_answer="blocklist")
    # The test's own connection has a key for other pools too, or began after the failure, so it is spared.
    assert list(cluster.run_monitor_command("osd dump")["blocklist"]).count(client.address) == 1
    assert cluster.list_objects(cluster.metadata_pool)


def test_damaged_shuffle_runs_are_recomputed(damaged_cluster):
    cluster = damaged_cluster
    log_line = faults.PHASE_LOG_LINES["connect"]
    command = faults.start_until_logged(cluster, log_line, "recover", "--yes", "--keep-offline")
    damage_runs(cluster)
    assert "recomputing" in faults.resume_until_exit(command)
    assert_recovered(cluster)


def test_damaged_plan_stops_publication(damaged_cluster):
    cluster = damaged_cluster
    cluster.run_nsrebuild("plan")
    damage_runs(cluster)
    expected_versions = read_all_versions(cluster)
    assert "--restart" in cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_FAILURE).stderr
    assert read_all_versions(cluster) == expected_versions
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline", "--restart")
    assert_recovered(cluster, job_number=2)


@pytest.mark.parametrize("phase", ["scan", "publish"])
def test_full_state_pool_pauses_the_job(start_cluster, phase):
    cluster = start_cluster(ranks=2, manager=True, conf={"mgr_stats_period": 1, "mgr_tick_period": 1})
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)

    def set_quota(byte_count):
        cluster.run_monitor_command(
            "osd pool set-quota", pool=STATE_POOL, field="max_bytes", val=str(byte_count)
        )

        def is_full():
            pools = cluster.run_monitor_command("osd dump")["pools"]
            return any("full" in pool["flags_names"] for pool in pools)

        wait_until(lambda: is_full() == (byte_count > 0), "the quota takes effect")

    arguments = ("recover", "--yes", "--keep-offline")
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES[phase], *arguments)
    cluster.open_pool(STATE_POOL).write_full("filler", bytes(8192))
    set_quota(4096)
    assert "pool is full" in faults.resume_until_exit(command, faults.EXIT_PAUSED)
    assert "pool is full" in cluster.run_nsrebuild(*arguments, expected_code=faults.EXIT_PAUSED).stderr
    set_quota(0)
    cluster.run_nsrebuild(*arguments)
    assert_recovered(cluster)


def test_undo_restores_every_byte_although_it_is_killed(damaged_cluster):
    cluster = damaged_cluster
    pools = [cluster.metadata_pool, cluster.data_pool]

    def read_contents():
        metadata_pool = cluster.open_pool(cluster.metadata_pool)
        mtimes = {name: metadata_pool.stat(name)[1] for name in cluster.list_objects(cluster.metadata_pool)}
        return [faults.hash_pool(cluster, pool) for pool in pools], mtimes

    expected_contents = read_contents()
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline")
    assert read_contents() != expected_contents
    faults.start_until_logged(cluster, "stage undo.plan_objects accepts", "undo").kill()
    assert "partly undone" in cluster.run_nsrebuild("recover", expected_code=faults.EXIT_REFUSED).stderr
    cluster.run_nsrebuild("undo")
    assert read_contents() == expected_contents

    cluster.recover_filesystem()
    cluster.fail_filesystem()
    expected_versions = read_all_versions(cluster)
    assert "an MDS has run" in cluster.run_nsrebuild("undo", expected_code=faults.EXIT_REFUSED).stderr
    assert read_all_versions(cluster) == expected_versions


def test_cleanup_keeps_an_audit_log_that_is_not_exported(damaged_cluster):
    cluster = damaged_cluster
    agent = faults.start_agent(cluster, "host0")
    cluster.recover_filesystem()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert cluster.query_nsrebuild("status", "--job", 1)["plan"]["findings"]
    assert "not been exported" in cluster.run_nsrebuild("cleanup", expected_code=faults.EXIT_REFUSED).stderr
    assert cluster.query_nsrebuild("cleanup", "--discard-audit-log") == {
        "deleted_job": 2,
        "remaining_jobs": [1],
    }
    assert cluster.query_nsrebuild("cleanup", "--discard-audit-log") == {
        "deleted_job": 1,
        "remaining_jobs": [],
    }
    agent.terminate()
    faults.resume_until_exit(agent)
    counter, watch_object = sorted(cluster.list_objects(STATE_POOL, rados.LIBRADOS_ALL_NSPACES))
    assert counter == "fs1" and watch_object.startswith("fs1.watch")
    assert_scrub_clean(cluster)
