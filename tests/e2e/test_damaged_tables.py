"""The primary OSD returns less than it stores, and both replicas are intact.

An OSD silently ends a listing or an omap read at a damaged block of RocksDB, and aborts in a read by key.
"""

import re

import pytest

from harness import damage
from harness.devices import UNCOMPRESSED_CONF, is_osd_running, restart_with_flipped_bit
from harness.faults import EXIT_REFUSED, generate_damaged_filesystem
from harness.objects import format_object_name, read_omap
from harness.pgs import stop_osd, wait_until_peered, wait_until_reported_clean
from harness.scan_paths import PlanResult
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_replica_copies import locate_object, restart_after_edits
from test_runbook import configure_keyrings, run_section

FILE_COUNT = 1500  # The planner reads a dirfrag of this size by key.


def write_files(filesystem, file_counts):
    for directory, file_count in file_counts.items():
        filesystem.make_directories(directory)
        for index in range(file_count):
            filesystem.write_file(f"{directory}/sample-{index:05}", b"data%d" % index)
    filesystem.sync_fs()


def create_filesystem(start_cluster, file_counts, **parameters):
    """Returns the cluster and its tree. The dirfrag of /lost is deleted."""
    cluster = start_cluster(
        osds=3, replicas=3, pgs=1, device_access=True, conf=UNCOMPRESSED_CONF, **parameters
    )
    with cluster.mount_client() as client:
        client.call_function(write_files, file_counts)
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/lost"].inode)
    return cluster, expected


def damage_primary(cluster, pool, name, value):
    pg_id, (primary, *_) = locate_object(cluster, name, pool)
    restart_with_flipped_bit(cluster, primary, pg_id, value)
    return primary


def assert_recovered_without_osd(cluster, osd, expected, *arguments):
    if is_osd_running(cluster, osd):
        stop_osd(cluster, osd)
    cluster.recover_filesystem("--restart", *arguments)
    actual = cluster.snapshot_tree()
    assert_trees_equal(actual, expected, DATA_FIELDS)


def assert_refused(cluster, osd, scan_path, librados_pattern):
    """The planner's reads through librados abort the OSD, as those of any client would."""
    if scan_path == "agent":
        cluster.expect_abort(f"osd.{osd}")
    refusal = cluster.recover_filesystem("--scan-path", scan_path, expected_code=EXIT_REFUSED).stderr
    pattern = librados_pattern if scan_path == "agent" else f"the database of osd.{osd} is damaged"
    assert re.search(pattern, refusal) and "--restart" in refusal, refusal


@pytest.mark.parametrize("scan_path", ["auto", "agent"])
def test_damaged_block_of_onodes_drops_no_file(start_cluster, scan_path):
    cluster, expected = create_filesystem(start_cluster, {"/lost": FILE_COUNT})
    pool = cluster.open_pool(cluster.data_pool)
    name = [entry.key for entry in pool.list_objects()][FILE_COUNT // 2]
    primary = damage_primary(cluster, cluster.data_pool, name, pool.get_xattr(name, "parent"))
    pattern = rf"osd.{primary} listed \d+ objects of PG .*, whose statistics count {FILE_COUNT}"
    assert_refused(cluster, primary, scan_path, pattern)
    assert_recovered_without_osd(cluster, primary, expected)


@pytest.mark.parametrize("scan_path", ["auto", "agent"])
def test_damaged_block_of_dentries_gives_no_second_primary_dentry(start_cluster, scan_path):
    cluster, expected = create_filesystem(start_cluster, {"/lost": 3, "/intact": FILE_COUNT})
    name = format_object_name(expected["/intact"].inode)
    dentry = read_omap(cluster.open_pool(cluster.metadata_pool), name)["sample-00700_head"]
    primary = damage_primary(cluster, cluster.metadata_pool, name, dentry[:200])
    assert_refused(cluster, primary, scan_path, rf"it read \d+ omap keys of {name} .* return {FILE_COUNT}")
    assert_recovered_without_osd(cluster, primary, expected)


def remove_copy(cluster, expected, copy_index):
    """Removes one copy of a first object that no dentry refers to. Returns its OSD."""
    name = format_object_name(expected["/lost/sample-00003"].inode)
    osd = locate_object(cluster, name, cluster.data_pool)[1][copy_index]
    restart_after_edits(cluster, osd, [(name, "remove")], cluster.data_pool)
    return osd


def test_object_that_only_the_primary_lacks_is_noticed_with_the_operator_key(start_cluster):
    """That key may not query an OSD, so the statistics are those of ceph-mgr."""
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6}, manager=True, cephx=True)
    configure_keyrings(cluster)
    run_section(cluster, "Create the keys")
    osd = remove_copy(cluster, expected, copy_index=0)
    wait_until_reported_clean(cluster)
    refusal = cluster.recover_filesystem("--id", "nsrebuild", expected_code=EXIT_REFUSED).stderr
    assert f"osd.{osd} listed 5 objects" in refusal, refusal
    assert_recovered_without_osd(cluster, osd, expected, "--id", "nsrebuild")


def test_object_that_only_the_primary_lacks_is_noticed_on_its_devices_without_statistics(start_cluster):
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6}, cephx=True)
    configure_keyrings(cluster)
    run_section(cluster, "Create the keys")
    osd = remove_copy(cluster, expected, copy_index=0)
    refusal = cluster.recover_filesystem("--id", "nsrebuild", expected_code=EXIT_REFUSED).stderr
    assert f"the devices of osd.{osd} lack objects" in refusal, refusal


def test_probes_of_the_comparison_do_not_hide_an_object_that_the_primary_lacks(start_cluster):
    """After peering, the replicas refuse to read the deleted object until the job has written to its PG."""
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6, "/intact": 1})
    name = format_object_name(expected["/intact/sample-00000"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)
    primary = remove_copy(cluster, expected, copy_index=0)
    refusal = cluster.run_nsrebuild("plan", "--scan-path", "agent", expected_code=EXIT_REFUSED).stderr
    assert f"osd.{primary} listed" in refusal, refusal


def test_object_that_only_a_replica_lacks_causes_no_refusal(start_cluster):
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6})
    osd = remove_copy(cluster, expected, copy_index=1)
    cluster.run_nsrebuild("plan")
    assert_recovered_without_osd(cluster, osd, expected)


def test_partitioned_index_is_no_damage(start_cluster):
    cluster = start_cluster(pgs=2, device_access=True, conf={"rocksdb_index_type": "two_level"})
    generate_damaged_filesystem(cluster, 4000)
    cluster.stop_daemons("osd.0")
    cluster.start_daemons("osd.0")  # It writes the WAL's entries to tables.
    wait_until_peered(cluster)
    result = PlanResult(cluster)
    assert list(result.fallback_counts) in ([], ["unknown_format"])
    assert result.content == PlanResult(cluster, "--scan-path", "agent").content
