"""A deep scrub stores a journal object's data digest, which is no damage."""

from harness import damage
from harness.pgs import query_pg
from harness.process import wait_until
from test_unsafe_pools import SCRUB_CONF

# By default, a deep scrub stores the digest of each replicated object whose last write is 2 hours old.
DIGEST_SCRUB_CONF = {**SCRUB_CONF, "osd_deep_scrub_update_digest_min_age": "0"}


def deep_scrub_object(cluster, pool_name, object_name):
    pg_id = cluster.run_monitor_command("osd map", pool=pool_name, object=object_name)["pgid"]

    def get_scrub_stamp():
        return query_pg(cluster, pg_id)["info"]["history"]["last_deep_scrub_stamp"]

    previous_stamp = get_scrub_stamp()
    for command in ("deep_scrub", "scrub"):
        cluster.run_daemon_command("tell", pg_id, command)
    wait_until(lambda: get_scrub_stamp() > previous_stamp, f"the deep scrub of PG {pg_id} has finished")


def repeer_pg(cluster, pool_name, object_name):
    mapping = cluster.run_monitor_command("osd map", pool=pool_name, object=object_name)
    cluster.run_monitor_command("pg repeer", pgid=mapping["pgid"])

    def has_peered():
        pg = query_pg(cluster, mapping["pgid"])
        return pg["state"] == "active+clean" and pg["info"]["last_epoch_started"] > mapping["epoch"]

    wait_until(has_peered, f"PG {mapping['pgid']} has peered")


def test_journal_is_intact_after_peering_and_a_deep_scrub(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        directory_inode = client.get_inode("/project")
    cluster.fail_flushed_filesystem()
    repeer_pg(cluster, cluster.metadata_pool, "200.00000001")
    deep_scrub_object(cluster, cluster.metadata_pool, "200.00000001")
    damage.delete_dirfrags(cluster, directory_inode)

    cluster.recover_filesystem()

    assert not [record for record in cluster.read_audit_log() if record["code"].startswith("journal-")]
    assert cluster.snapshot_tree()["/project/file"].size == 4
