"""With several hosts and 256 PGs, tasks ask the PGs for their versions, counters and scrub errors."""

import pytest

from harness import damage
from harness.checks import assert_usable
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.pgs import list_pg_ids, wait_until_peered
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_deep_scrubbed_journal import deep_scrub_object
from test_rados_copy import SAVED_POOL, assert_write_is_noticed, copy_object, plan_without_object
from test_replica_copies import restart_after_edits
from test_runbook import configure_keyrings, run_section
from test_unsafe_pools import (
    SCRUB_CONF,
    assert_scrub_error_is_refused,
    create_tree,
    remove_dentries_from_primary,
)

HOST_COUNT = 3
PGS_PER_POOL = 128
CONF = {"crush_location": "root=default host=host$id", "mon_max_pg_per_osd": 1000}


def start_hosts(start_cluster, conf=None, **parameters):
    conf = {**CONF, **(conf or {})}
    return start_cluster(osds=HOST_COUNT, replicas=2, pgs=PGS_PER_POOL, conf=conf, **parameters)


def list_stages(cluster, prefix):
    return [
        stage for stage in cluster.query_nsrebuild("status")["stages"] if stage["name"].startswith(prefix)
    ]


def read_primaries(cluster):
    """Returns the primary OSD of each PG of the filesystem."""
    pools = (cluster.metadata_pool, cluster.data_pool)
    prefixes = tuple(f"{cluster.connect_rados().pool_lookup(pool)}." for pool in pools)
    pg_ids = [pg_id for pg_id in list_pg_ids(cluster) if pg_id.startswith(prefixes)]
    return {pg_id: cluster.run_monitor_command("pg map", pgid=pg_id)["acting"][0] for pg_id in pg_ids}


def move_primaries(cluster, osd):
    """Returns the PGs of the filesystem that have peered. Every other OSD has become the primary of some."""
    earlier_primaries = read_primaries(cluster)
    cluster.run_monitor_command("osd primary-affinity", id=osd, weight=0.0)
    wait_until_peered(cluster)
    return {
        pg_id for pg_id, primary in read_primaries(cluster).items() if primary != earlier_primaries[pg_id]
    }


def test_only_the_pgs_that_have_peered_are_compared(start_cluster):
    cluster = start_hosts(start_cluster, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/lost")
        for index in range(100):
            client.write_file(f"/lost/{index}", b"data")
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/lost"].inode)
    cluster.recover_filesystem("--keep-offline")
    assert {stage["task_count"] for stage in list_stages(cluster, "survey_pgs")} == {HOST_COUNT}
    earlier_comparison_count = len(list_stages(cluster, "compare_objects"))

    peered_pgs = move_primaries(cluster, 0)
    cluster.run_nsrebuild("publish", "--yes")
    (comparison,) = list_stages(cluster, "compare_objects")[earlier_comparison_count:]
    assert comparison["task_count"] == len(peered_pgs)
    assert comparison["counters"]["device_decoded_objects"] > 0
    assert list_stages(cluster, "select_manifests")[-1]["written_records"] > 0
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def test_object_that_a_new_primary_lacks_is_named(start_cluster):
    """No version and no counter shows that loss."""
    cluster = start_hosts(start_cluster)
    name = format_object_name(create_tree(cluster)["/home/file3"].inode)
    cluster.run_nsrebuild("plan")
    mapping = cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)
    primary, replica = mapping["acting"]
    restart_after_edits(cluster, replica, [(name, "remove")], cluster.data_pool)
    cluster.run_nsrebuild("plan")

    assert mapping["pgid"] in move_primaries(cluster, primary)
    refusal = cluster.run_nsrebuild("publish", "--yes", expected_code=EXIT_REFUSED).stderr
    assert f"has removed object {name}" in refusal


@pytest.mark.parametrize("has_plan", [False, True], ids=["before_the_fence", "before_the_first_write"])
def test_scrub_error_that_only_the_primary_knows_is_refused(start_cluster, has_plan):
    cluster = start_hosts(start_cluster, SCRUB_CONF)
    inode = create_tree(cluster)["/home"].inode
    if has_plan:
        cluster.run_nsrebuild("plan")
    pg_id, _ = remove_dentries_from_primary(cluster, inode, ["file1"])
    deep_scrub_object(cluster, cluster.metadata_pool, format_object_name(inode))
    assert_scrub_error_is_refused(cluster, pg_id, "recover", "--yes")
    assert list_stages(cluster, "survey_pgs")
    assert bool(list_stages(cluster, "scan")) == has_plan
    assert cluster.query_nsrebuild("status")["phase"] == "planning"


@pytest.mark.parametrize("has_operator_key", [False, True], ids=["admin_key", "operator_key"])
def test_write_that_raises_no_version_is_noticed(start_cluster, has_operator_key):
    """The operator's key may not query an OSD, so the counters then come from ceph-mgr."""
    cluster, name = plan_without_object(
        start_cluster, pgs=PGS_PER_POOL, conf=CONF, cephx=has_operator_key, manager=has_operator_key
    )
    if has_operator_key:
        configure_keyrings(cluster)
        run_section(cluster, "Create the keys")
    copy_object(cluster, name, SAVED_POOL, cluster.data_pool)
    assert_write_is_noticed(cluster, *["--id", "nsrebuild"] * has_operator_key)
    assert list_stages(cluster, "survey_pgs")
