"""`restore-attributes` meets a full metadata pool, and is repeated."""

import pytest

from harness import damage, faults
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, get_ownership, lose_dirfrags

ALICE, GROUP = 1001, 2001
ENTRIES = [("/d/", ALICE, GROUP, 0o750), ("/d/sub/", ALICE, GROUP, 0o750), ("/d/file", ALICE, GROUP, 0o640)]
OPTIONS = ("--yes", "--backup", "latest")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(cephx=True, manager=True, conf={"mds_reconnect_timeout": 3})
    cluster.run_nsrebuild("create-keys", "--output-directory", cluster.directory)
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
    cluster.flush_journals()
    return cluster


def get_key_options(cluster):
    return "--id", "nsrebuild", "--keyring", cluster.directory / "ceph.client.nsrebuild.keyring"


def set_pool_full(cluster, is_full):
    """Returns once the MDS has the OSD map with the flag."""
    pool = cluster.metadata_pool
    cluster.run_monitor_command("osd pool set-quota", pool=pool, field="max_objects", val=str(int(is_full)))

    def find_epoch():
        dump = cluster.run_monitor_command("osd dump")
        flags = next(entry["flags_names"] for entry in dump["pools"] if entry["pool_name"] == pool)
        return ("full" in flags) == is_full and dump["epoch"]

    epoch = wait_until(find_epoch, f"the full flag of {pool} is {is_full}", interval=0.2)
    cluster.run_mds_command(0, "osdmap barrier", target_epoch=epoch)
    wait_until(lambda: cluster.run_mds_command(0, "status")["osdmap_epoch"] >= epoch, "the MDS has the map")


def test_existing_inodes_are_not_reported_as_deleted(cluster):
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/d"])
    set_pool_full(cluster, True)

    result = cluster.run_nsrebuild(
        COMMAND, *OPTIONS, *get_key_options(cluster), expected_code=faults.EXIT_PAUSED
    )

    set_pool_full(cluster, False)
    assert "metadata pool is full" in result.stderr
    cluster.run_nsrebuild(COMMAND, *OPTIONS)
    assert get_ownership(cluster.snapshot_tree()["/d/file"]) == (ALICE, GROUP, 0o640)


def test_repetition_restores_the_names(cluster):
    """The first command is killed after logging the names. The second meets a restarted MDS."""
    with cluster.mount_client() as client:
        client.symlink("../file", "/d/sub/symlink")
        client.write_file("/d/sub/new", b"data")
    cluster.run_nsrebuild("backup")
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem()
    process = faults.start_until_logged(cluster, "the log has 2 new entries", COMMAND, *OPTIONS)
    process.kill()
    process.wait()
    cluster.flush_journals()
    cluster.replay_journals()
    set_pool_full(cluster, True)
    cluster.run_nsrebuild(COMMAND, *OPTIONS, *get_key_options(cluster), expected_code=faults.EXIT_PAUSED)
    set_pool_full(cluster, False)

    entries = cluster.query_nsrebuild(COMMAND, *OPTIONS)["entries"]

    absent_paths = {"/d/sub/symlink", "/d/sub/new"} - set(cluster.snapshot_tree())
    assert not absent_paths, f"the repetition has not restored {absent_paths}; listed: {entries}"
