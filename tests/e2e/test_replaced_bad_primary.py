"""The scan reads a bad primary, whose OSD is replaced before an interrupted job digests the copies."""

import pytest

from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name, read_object, read_omap
from harness.pgs import list_pg_ids, query_pg, stop_osd, wait_until_peered
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_damaged_tables import write_files
from test_replica_copies import locate_object, make_data_edit, restart_after_edits
from test_replica_scan import read_stage
from test_unsafe_pools import create_tree, remove_dentries_from_primary


def swap_dentries_on_primary(cluster, directory_inode):
    """The dirfrag keeps its keys and its version. Returns the primary OSD."""
    name = format_object_name(directory_inode)
    omap = read_omap(cluster.open_pool(cluster.metadata_pool), name)
    edits = []
    for key, other_key in [("file1_head", "file2_head"), ("file2_head", "file1_head")]:
        (cluster.directory / key).write_bytes(omap[other_key])
        edits.append((name, "set-omap", key, cluster.directory / key))
    _, (primary, *_) = locate_object(cluster, name)
    restart_after_edits(cluster, primary, edits)
    return primary


def replace_osd(cluster, osd):
    stop_osd(cluster, osd)
    cluster.run_monitor_command("osd out", ids=[str(osd)])
    wait_until_peered(cluster)
    for pg_id in list_pg_ids(cluster):
        wait_until(lambda: query_pg(cluster, pg_id)["state"] == "active+clean", f"PG {pg_id} is clean")


@pytest.mark.parametrize("fault", ["lost_dentry", "wrong_values"])
def test_scan_of_a_replaced_primary_is_not_trusted(start_cluster, fault):
    cluster = start_cluster(osds=4, replicas=3, pgs=1, device_access=True)
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/many": 900})
    expected = create_tree(cluster)
    if fault == "lost_dentry":
        _, primary = remove_dentries_from_primary(cluster, expected["/home"].inode, ["link"])
    else:
        primary = swap_dentries_on_primary(cluster, expected["/home"].inode)
    # The only thread reads the data PG for 30 s, and the digests wait for it.
    command = cluster.start_nsrebuild("plan", "--threads", 1, "--max-ops", 30)
    wait_until(lambda: "finished fence" in command.log_path.read_text(), "the fence ends")
    wait_until(lambda: read_stage(cluster, "scan").get("completed_task_count"), "the metadata PG is scanned")
    command.kill()
    command.wait()
    replace_osd(cluster, primary)

    refusal = cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    assert "the scan and the digests of the copies have read different dirfrags" in refusal
    cluster.recover_filesystem("--restart")
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)


def test_journal_of_a_replaced_primary_is_not_trusted(start_cluster):
    cluster = start_cluster(osds=3, replicas=2, pgs=1, device_access=True)
    client = cluster.mount_client()
    client.call_function(write_files, {f"/d{index}": 0 for index in range(1500)})
    cluster.flush_journals()
    client.symlink("target", "/only_in_journal")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    pool = cluster.open_pool(cluster.metadata_pool)
    name = max(name for name in cluster.list_objects(cluster.metadata_pool) if name.startswith("200."))
    pool.write(name, read_object(pool, name)[1:2], 1)  # A partial write drops the digest.
    _, (primary, _) = locate_object(cluster, name)
    restart_after_edits(cluster, primary, [make_data_edit(cluster, name)])
    # The digests of each copy take 50 s, and begin together with the reading of the journal.
    command = cluster.start_nsrebuild("plan", "--threads", 4, "--max-ops", 30, "--scan-path", "device")
    wait_until(lambda: "finished fence" in command.log_path.read_text(), "the fence ends")
    wait_until(lambda: read_stage(cluster, "scan_journals").get("is_complete"), "it is read", timeout=600)
    command.kill()
    command.wait()
    replace_osd(cluster, primary)

    if cluster.recover_filesystem(expected_code=None).returncode == EXIT_REFUSED:
        cluster.recover_filesystem("--restart")
    assert "/only_in_journal" in cluster.snapshot_tree(), "the journal of the bad copy was replayed"
