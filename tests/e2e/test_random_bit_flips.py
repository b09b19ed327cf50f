"""Random values on one OSD's device get a flipped bit, and the other replicas are intact.

The recovery must give the fault-free tree, or a refusal whose step then leads to it. Only that OSD may abort.
"""

import random

from harness import damage
from harness.devices import UNCOMPRESSED_CONF, compact_tables, flip_bit_in_value, is_osd_running
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name, read_object, read_omap
from harness.osd_stress import wait_until_clean
from harness.pgs import list_pg_ids, stop_osd, wait_until_peered
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_damaged_tables import write_files
from test_replica_copies import locate_object


def choose_value(cluster, tree, generator):
    """Returns the pool and the name of an object, and bytes of it that an OSD stores as they are."""
    metadata_pool = cluster.open_pool(cluster.metadata_pool)
    kind = generator.choice(["backtrace", "dentry", "dirfrag", "base_inode"])
    if kind == "backtrace":
        name = format_object_name(generator.choice([e.inode for e in tree.values() if not e.is_directory]))
        return cluster.data_pool, name, cluster.open_pool(cluster.data_pool).get_xattr(name, "parent")
    if kind == "base_inode":
        return cluster.metadata_pool, "1.00000000.inode", read_object(metadata_pool, "1.00000000.inode")
    name = format_object_name(tree[generator.choice(["/large", "/small"])].inode)
    if kind == "dirfrag":
        return cluster.metadata_pool, name, metadata_pool.get_xattr(name, "parent")
    return cluster.metadata_pool, name, generator.choice(list(read_omap(metadata_pool, name).values()))[:200]


def test_recovery_gives_the_fault_free_tree(start_cluster, bit_flip_seed):
    generator = random.Random(bit_flip_seed)
    cluster = start_cluster(osds=4, replicas=3, pgs=1, device_access=True, conf=UNCOMPRESSED_CONF)
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/lost": 100, "/large": 200, "/small": 5})
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/lost"].inode)
    pool, name, value = choose_value(cluster, expected, generator)
    primary, *replicas = locate_object(cluster, name, pool)[1]
    osd = generator.choice([primary, primary, *replicas[:1]])
    values, is_primary = {value}, osd == primary
    for _ in range(generator.randrange(3)):
        pool, name, value = choose_value(cluster, expected, generator)
        if osd in (osds := locate_object(cluster, name, pool)[1]):
            values.add(value)
            is_primary |= osd == osds[0]
    cluster.expect_abort(f"osd.{osd}")
    stop_osd(cluster, osd)
    compact_tables(cluster, osd)
    cluster.start_daemons(f"osd.{osd}")
    wait_until_peered(cluster)
    for value in values:
        flip_bit_in_value(cluster, osd, value)

    options = ("--scan-path", "agent" if bit_flip_seed % 2 else "auto", "--keep-offline")
    result = cluster.recover_filesystem(*options, expected_code=None)
    assert result.returncode in (0, EXIT_REFUSED), result.stderr
    is_running = is_osd_running(cluster, osd)
    print(f"outcome: {len(values)=} {is_primary=} {result.returncode=} {is_running=}")
    if is_running:
        stop_osd(cluster, osd)
    if result.returncode == EXIT_REFUSED:
        cluster.run_monitor_command("osd out", ids=[str(osd)])
        wait_until_peered(cluster)
        for pg_id in list_pg_ids(cluster):
            wait_until_clean(cluster, pg_id)
        cluster.recover_filesystem("--restart", *options)
    cluster.recover_filesystem()
    assert_trees_equal(cluster.snapshot_tree(), expected, DATA_FIELDS)
