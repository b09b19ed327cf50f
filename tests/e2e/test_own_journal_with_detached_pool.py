"""A recreated MDS map lacks the data pool that all files use. The filesystem's own journal is not foreign."""

import pytest

from cases.data import add_data_pool
from harness.mds_map import attach_data_pool, recreate_mds_map
from test_changed_btime import set_btime


@pytest.mark.parametrize("trigger", ["btime", "data-scan-init", "control"])
def test_refusal_names_the_detached_pool(cluster, trigger):
    """A client sets a btime, as Samba does, or the operator recreates the root inode."""
    add_data_pool(cluster, "bulk")
    with cluster.mount_client() as client:
        client.setxattr("/", "ceph.dir.layout.pool", b"bulk", 0)
        client.write_file("/stored", b"stored")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        if trigger == "btime":
            client.call_function(set_btime, "/stored", 10**9)
        client.make_directories("/directory")
        client.write_file("/journaled", b"journaled")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    recreate_mds_map(cluster)
    if trigger == "data-scan-init":
        cluster.run_tool("cephfs-data-scan", "init", "--force-init")

    refusal = cluster.run_nsrebuild("plan", expected_code=3).stderr

    assert "another filesystem" not in refusal, f"the operator is told to reset an intact journal: {refusal}"
    assert "add_data_pool" in refusal
    attach_data_pool(cluster, "bulk")
    cluster.recover_filesystem("--restart")
    assert {"/directory", "/journaled"} <= set(cluster.snapshot_tree())
