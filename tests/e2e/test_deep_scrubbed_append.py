"""A deep scrub becomes the last writer of object 0, so that an append looks like an earlier inode's bytes."""

import time

import pytest

from harness.findings import list_path_findings
from harness.objects import format_object_name, read_object
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])
def test_append_is_restored_or_reported_after_a_journal_reset(start_cluster, is_scrubbed):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        client.write_file("/log", b"one")
        object_name = format_object_name(client.get_inode("/log"))
    cluster.flush_journals()
    time.sleep(2)  # The append must be in a later second than the stored ctime.
    with cluster.mount_client() as client:
        client.write_file("/log", b"two", 3)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.reset_journal()
    cluster.replay_journals()
    cluster.fail_flushed_filesystem()
    if is_scrubbed:
        deep_scrub_object(cluster, cluster.data_pool, object_name)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/log"].content == (b"one" if is_scrubbed else b"onetwo")
    if is_scrubbed:
        pool = cluster.open_pool(cluster.data_pool)
        detail = list_path_findings(cluster, "/log")["data-unreferenced"]["detail"]
        assert detail == f"object {object_name} in pool {pool.get_pool_id()}, which ends at file offset 6"
        assert read_object(pool, object_name) == b"onetwo"
