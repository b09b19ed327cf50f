"""A closed file is overwritten in place, and the journal with its new mtime is lost."""

import time

import pytest

from harness.findings import list_path_findings
from harness.objects import format_object_name
from test_mtime_after_undo import wait_for_later_second
from test_unreported_differences import overwrite_and_crash

OBJECT_SIZE = 4 << 20


@pytest.mark.parametrize(
    "device_access, object_index, loses_journal",
    [(False, 0, True), (True, 1, True), (False, 0, False)],
    ids=["librados", "device", "control"],
)
def test_overwritten_file_has_a_later_mtime_or_a_finding(
    start_cluster, device_access, object_index, loses_journal
):
    cluster = start_cluster(device_access=device_access)
    with cluster.mount_client() as client:
        for path in ("/database", "/unchanged"):
            client.write_file(path, b"a" * (OBJECT_SIZE + 8192))
    cluster.flush_journals()
    stored = cluster.snapshot_tree()
    write_time = wait_for_later_second()
    overwrite_and_crash(cluster, object_index * OBJECT_SIZE, loses_journal)
    pool = cluster.open_pool(cluster.data_pool)
    for path, is_overwritten in (("/database", True), ("/unchanged", False)):
        object_mtime = time.mktime(pool.stat(format_object_name(stored[path].inode, object_index))[1])
        assert (object_mtime >= write_time) == is_overwritten, f"the object mtime of {path} is no evidence"

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert tree["/database"].content != stored["/database"].content
    assert tree["/unchanged"].mtime == stored["/unchanged"].mtime
    assert not list_path_findings(cluster, "/unchanged")
    has_later_mtime = tree["/database"].mtime > stored["/database"].mtime
    assert has_later_mtime or list_path_findings(cluster, "/database"), "old mtime and no finding"
