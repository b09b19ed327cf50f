"""Records of a rank that `ceph fs reset` stopped must not revert what clients have done since."""

import pytest

from harness import damage
from harness.process import wait_until
from harness.tree import assert_trees_equal


def reset_filesystem(cluster):
    cluster.crash_mds_daemons()
    cluster.run_monitor_command("fs fail", fs_name=cluster.filesystem_name)
    cluster.reset_journal(rank=0)
    cluster.run_monitor_command("fs reset", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    cluster.rank_count = 1
    cluster.replay_journals()


def build_project(cluster):
    with cluster.mount_client() as client:
        for directory in ("/project", "/other"):
            client.make_directories(directory)
            client.write_file(f"{directory}/file", b"first version")
            cluster.pin_directory(client, directory, 1)
    cluster.flush_journals()


def assert_recovery_keeps_project(cluster, loses_journal=False):
    expected = cluster.snapshot_tree("/project")
    cluster.fail_flushed_filesystem()
    if loses_journal:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree("/project"), expected)


@pytest.mark.parametrize("variant", ["export", "lost-journal"])
def test_abandoned_journal_reverts_no_later_update(start_cluster, variant):
    cluster = start_cluster(ranks=2)
    build_project(cluster)
    with cluster.mount_client() as client:
        for index in range(30):
            client.mkdir(f"/project/temporary-{index}", 0o755)
            client.rmdir(f"/project/temporary-{index}")
        client.chmod("/project/file", 0o666)
        client.rename("/project/file", "/project/obsolete-name")
        client.sync_fs()
        if variant == "export":
            cluster.pin_directory(client, "/other", 0)
    reset_filesystem(cluster)
    with cluster.mount_client() as client:
        client.chmod("/project/file", 0o600)
        client.write_file("/project/file", b"private version")
    assert_recovery_keeps_project(cluster, loses_journal=variant == "lost-journal")


@pytest.mark.parametrize("is_queued", [True, False], ids=["queued", "control"])
def test_abandoned_purge_queue(start_cluster, is_queued):
    cluster = start_cluster(ranks=2)
    build_project(cluster)
    # A backlog in the purge queue, as after the removal of a large tree.
    cluster.run_mds_command(1, "config set", var="mds_max_purge_files", val=["0"])
    client = cluster.mount_client()
    if not is_queued:
        client.open("/project/file", 0)
    client.unlink("/project/file")
    client.sync_fs()
    if is_queued:
        with client:
            pass

        def is_item_stored():
            counters = cluster.run_mds_command(1, "perf dump")["mds_cache"]
            return counters["strays_enqueued"] and not counters["num_strays_enqueuing"]

        wait_until(is_item_stored, "rank 1 has queued the purge", timeout=40)
    reset_filesystem(cluster)
    with cluster.mount_client() as client:
        client.write_file("/project/file", b"results of the next months")
        client.rename("/project/file", "/project/results")
        client.link("/project/results", "/project/link")
    assert_recovery_keeps_project(cluster)
