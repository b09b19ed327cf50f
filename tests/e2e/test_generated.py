"""Recovery of generated namespaces, checked against the generator's history."""

import concurrent.futures
import json

import pytest
import rados

from harness.checks import assert_ranks_active, assert_recovery_changes_nothing, assert_scrub_clean
from harness.objects import list_dirfrags, read_namespace_versions, read_omap
from harness.process import wait_until

AGENT_COUNT = 8


def query_lab(cluster, command, *arguments, **options):
    return json.loads(cluster.run_lab(command, "--format", "json", *arguments, timeout=900, **options).stdout)


def run_shards(cluster, command, *arguments, shard_count=3):
    """Runs the shards of a lab command concurrently, and returns their results."""
    with concurrent.futures.ThreadPoolExecutor(shard_count) as executor:
        return list(
            executor.map(
                lambda index: query_lab(
                    cluster, command, "--shard", index, "--shard-count", shard_count, *arguments
                ),
                range(shard_count),
            )
        )


def assert_checker_passes(cluster, namespace):
    """Returns the number of inodes in lost+found."""
    results = run_shards(cluster, "check")
    assert sum(result["files"] for result in results) == namespace["files"]
    assert sum(result["data_objects"] for result in results) == namespace["data_objects"]
    return sum(result["lost_and_found"] for result in results)


def start_mds_ranks(cluster):
    cluster.skip_mds_logs()
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    cluster.wait_until_active()


def test_stock_mds_serves_the_undamaged_namespace(start_cluster):
    cluster = start_cluster(ranks=4, osds=2)
    namespace = run_shards(cluster, "generate", "--objects", 30000, "--largest-directory", 9000)[0][
        "namespace"
    ]
    assert assert_checker_passes(cluster, namespace) == 0

    start_mds_ranks(cluster)
    with cluster.mount_client() as client:
        statuses = [status for _, status in client.walk_tree()]
        assert int(client.getxattr("/", "ceph.dir.rbytes")) == namespace["bytes"]
        first_name = next(name for name in client.list_directory("/scratch_0") if "_S0_" in name)
        content = client.read_file(f"/scratch_0/{first_name}", length=512).rstrip(b"\0")
        line = f"{client.get_inode(f'/scratch_0/{first_name}'):x}.00000000\n".encode()
        assert content and content == (line * 512)[: len(content)]
    assert len({status.st_ino for status in statuses}) == namespace["files"] + namespace["directories"]
    assert sum(status.st_size for status in statuses if status.st_mode & 0o100000) == namespace["bytes"]
    assert {status.st_ino >> 40 for status in statuses} == {0, 1, 2, 3, 4}
    assert_scrub_clean(cluster)


def list_stored_dentry_keys(cluster):
    """Reads again if a running MDS has merged or split fragments in the meantime."""
    pool = cluster.open_pool(cluster.metadata_pool)

    def read_keys():
        names = set(list_dirfrags(cluster))
        try:
            keys = {key for name in names for key in read_omap(pool, name)}
        except rados.ObjectNotFound:
            return None
        return names == set(list_dirfrags(cluster)) and keys

    return wait_until(read_keys, "the same dirfrags exist before and after they are read")


@pytest.mark.parametrize("rank_count", [1, 3])
def test_stock_mds_replays_the_generated_journals(start_cluster, rank_count):
    """Every third rename is journaled, by the ranks in turn. Rank 0 is authoritative for the whole tree."""
    rename_count = 2400
    cluster = start_cluster(ranks=rank_count)
    query_lab(cluster, "generate", "--objects", 10000, "--largest-directory", 1000, "--fragment-size", 100)
    query_lab(
        cluster,
        "damage",
        *("--renames", rename_count, "--directory-renames", 30, "--destroyed-journals", 0),
        *("--lost-dirfrags", 0, "--corrupt-dirfrags", 0, "--collisions", 0),
    )
    expected_keys = {f"delivery_{index}.final.cram_head" for index in range(0, rename_count, 3 * rank_count)}
    assert len(expected_keys - list_stored_dentry_keys(cluster)) > 100

    start_mds_ranks(cluster)
    cluster.flush_journals()
    assert expected_keys <= list_stored_dentry_keys(cluster)
    assert cluster.list_mds_problems() == []


def test_plan_changes_nothing_in_the_undamaged_namespace(start_cluster):
    cluster = start_cluster(ranks=4, osds=2)
    query_lab(cluster, "generate", "--objects", 30000, "--largest-directory", 9000, "--seed", 2)
    versions = read_namespace_versions(cluster)
    cluster.run_nsrebuild("plan")
    assert cluster.read_audit_log() == []
    cluster.run_nsrebuild("publish", "--yes")
    assert read_namespace_versions(cluster) == versions


def test_lab_commands_refuse_other_clusters_and_missing_steps(cluster):
    assert "generate" in cluster.run_lab("damage", expected_code=3).stderr
    assert (
        "largest_directory"
        in cluster.run_lab("generate", "--largest-directory", 10**9, expected_code=2).stderr
    )
    assert_ranks_active(cluster)
    query_lab(cluster, "generate", "--objects", 5000)
    query_lab(cluster, "damage")
    assert "--restore" in cluster.run_lab("damage", "--damage-seed", 2, expected_code=3).stderr
    assert query_lab(cluster, "check", expected_code=4)["violations"]["missing_entry"] > 0

    cluster.run_monitor_command("config-key rm", key="nsrebuild/lab")
    for command in ("generate", "damage", "check"):
        assert "lab" in cluster.run_lab(command, expected_code=3).stderr


def recover_with_agents(cluster, agent_count, *agent_arguments):
    """Returns the `verify` digest before an MDS has served the filesystem, and the job's status."""
    cluster.stop_daemons("mds")
    agents = [cluster.start_nsrebuild("agent", *agent_arguments) for _ in range(agent_count)]
    cluster.recover_filesystem("--keep-offline", "--restart", timeout=900)
    status = cluster.query_nsrebuild("status")
    for agent in agents:
        assert agent.poll() is None, agent.log_path.read_text()
        agent.terminate()
        agent.wait()
    return cluster.query_nsrebuild("verify", timeout=900)["digest"], status


def restore_damage(cluster):
    """A repair that was kept offline is evidence for the next job, which would use other inode numbers."""
    cluster.run_nsrebuild("undo", "--yes", timeout=900)
    run_shards(cluster, "damage", "--restore")


def count_spilled_bytes(status):
    return sum(stage["spilled_bytes"] for stage in status["stages"])


@pytest.mark.timeout(3600)
def test_recovery_is_correct_with_spill_and_independent_of_the_agent_count(start_cluster, request):
    """`--generated-objects 2000000` gives 400 lost dirfrags, 20,000 renames, 2,000 ties and 10 cycles."""
    object_count = request.config.getoption("generated_objects")
    # A PG's evidence must exceed the memory limit.
    cluster = start_cluster(ranks=4, osds=4, pgs=max(2, object_count // 50_000))
    namespace = query_lab(cluster, "generate", "--objects", object_count, "--seed", 3)["namespace"]
    damage = run_shards(cluster, "damage")[0]["damage"]
    assert damage["lost_dirfrags"] == object_count // 5000 and damage["renames"] == object_count // 100

    digest, status = recover_with_agents(cluster, AGENT_COUNT, "--threads", 2)
    assert status["agent_count"] == AGENT_COUNT
    assert assert_checker_passes(cluster, namespace) >= damage["cycles"] > 0

    restore_damage(cluster)
    spilled_digest, status = recover_with_agents(cluster, AGENT_COUNT, "--memory-limit", "16MiB")
    # A small namespace may be divided so finely among the agents that each share fits into memory.
    assert count_spilled_bytes(status) > 0 or object_count < 2_000_000
    assert_checker_passes(cluster, namespace)
    assert spilled_digest == digest

    restore_damage(cluster)
    single_digest, status = recover_with_agents(cluster, 1, "--memory-limit", "16MiB")
    assert count_spilled_bytes(status) > 0 and single_digest == digest

    # The pools are rolled back under a kept repair, whose moves name directories that no longer exist.
    run_shards(cluster, "damage", "--restore")
    digest, _ = recover_with_agents(cluster, 0)
    assert_checker_passes(cluster, namespace)

    # After an outside write, the next job keeps the repair instead of rolling it back.
    cluster.open_pool(cluster.metadata_pool).set_xattr("1.00000000", "tag", b"value")
    cluster.open_pool(cluster.metadata_pool).rm_xattr("1.00000000", "tag")
    second_digest, status = recover_with_agents(cluster, 0)
    assert status["plan"]["object_change_count"] == 0 and second_digest == digest

    cluster.start_daemons("mds")
    cluster.skip_mds_logs()
    cluster.run_nsrebuild("publish", "--yes")
    assert_scrub_clean(cluster)
    assert_recovery_changes_nothing(cluster)
    assert_checker_passes(cluster, namespace)
