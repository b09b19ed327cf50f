"""A rank's journal keeps dirty records of a subtree that it has exported, but replay does not store them."""

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap

EXPECTED_MODES = {"/work/link": 0o644, "/work/new": 0o644, "/work/private": 0o600, "/work/target": 0o644}


def read_modes(cluster):
    with cluster.mount_client() as client:
        paths = [f"/work/{name}" for name in client.list_directory("/work")]
        return {path: client.lstat(path).st_mode & 0o777 for path in paths}


@pytest.mark.parametrize("damaged_name", ["link", "private", "old", None])
def test_no_damage_needs_replay_to_repair_an_exported_directory(start_cluster, damaged_name):
    """Rank 1 changes /work, and rank 0 imports and stores it. One key then gets its former state.

    That loses a hard link, reverts a chmod, or duplicates a primary dentry. The control has no damage.
    """
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/work")
        for name in ("target", "private", "old"):
            client.write_file(f"/work/{name}", b"data")
        dirfrag = format_object_name(client.get_inode("/work"))
        cluster.pin_directory(client, "/work", 1)
    cluster.flush_journals()
    old_dentries = read_omap(cluster.open_pool(cluster.metadata_pool), dirfrag)
    with cluster.mount_client() as client:
        client.link("/work/target", "/work/link")
        client.chmod("/work/private", 0o600)
        client.rename("/work/old", "/work/new")
        client.sync_fs()
        cluster.pin_directory(client, "/work", 0)
    for _ in range(3):
        cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if damaged_name:
        key = f"{damaged_name}_head"
        damage.set_omap_value(cluster, dirfrag, key, old_dentries.get(key))

    summary = cluster.run_nsrebuild("plan").stdout
    if damaged_name and not summary.startswith("No damage"):
        return
    assert summary.startswith("No damage") and "An MDS can replay this" in summary
    cluster.run_nsrebuild("undo")
    cluster.replay_journals()
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    modes = read_modes(cluster)
    cluster.skip_mds_logs()

    assert modes == EXPECTED_MODES, f"the verdict is No damage, but replay gives another tree: {modes}"
