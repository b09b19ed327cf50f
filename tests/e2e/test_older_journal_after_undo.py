"""A successor lists the same work to redo for an older copy of the journal as the job that it replaces."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import read_object


@pytest.mark.parametrize("is_undone", [True, False], ids=["undone", "control"])
def test_successor_keeps_the_redo_list(cluster, is_undone):
    pool = cluster.open_pool(cluster.metadata_pool)
    client = cluster.mount_client()
    for directory in ("/first", "/second"):
        client.make_directories(directory)
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/first/old", b"data")
    client.sync_fs()
    older_objects = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    client.write_file("/second/stored", b"data")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/second/synced", b"data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for name, data in older_objects.items():
        pool.write_full(name, data)
    cluster.run_nsrebuild("plan")
    assert "subtree-uncertain" in list_path_findings(cluster, "/")
    if is_undone:
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
        cluster.run_nsrebuild("undo", "--yes")

    summary = cluster.run_nsrebuild("plan", "--restart").stdout

    assert "subtree-uncertain" in list_path_findings(cluster, "/"), f"the redo list is lost: {summary}"
