"""`explain` shows the finding for the absent object of a file that only a snapshot contains."""

import pytest

from harness import objects
from test_snapshots import BACKUP, MIB, create_snapshot, get_inodes, wait_for_whiteouts, write_files


@pytest.mark.parametrize("uses_path", [True, False], ids=["path", "control"])
def test_uncertain_data_is_explained(start_cluster, uses_path):
    cluster = start_cluster(pgs=1)
    write_files(cluster, {"/project/partial": b"x" * (9 * MIB), "/other/file": b"data"})
    partial_inode, other_inode = get_inodes(cluster, "/project/partial", "/other/file")
    # librados cannot delete a clone, so the objects are deleted first. An absent object 0 marks the PG.
    pool = cluster.open_pool(cluster.data_pool)
    pool.remove_object(objects.format_object_name(partial_inode, 1))
    pool.remove_object(objects.format_object_name(other_inode))
    snapshots = create_snapshot(cluster, BACKUP)
    with cluster.mount_client() as client:
        client.unlink("/project/partial")
    wait_for_whiteouts(cluster, snapshots[BACKUP], "partial")
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    documents = cluster.query_nsrebuild("explain", f"{BACKUP}/partial" if uses_path else hex(partial_inode))

    assert "data-uncertain" in [record["code"] for document in documents for record in document["records"]]
