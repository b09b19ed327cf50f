"""A snapshot whose prepared table event survives a journal's damaged end must be restored or reported."""

import struct

import pytest

from harness import damage
from harness.objects import read_object

ENTRY_SENTINEL = struct.pack("<Q", 0x3141592653589793)
SNAPSHOT_NAME = "before-migration"


@pytest.mark.parametrize("surviving_event_count", [1, 2], ids=["prepared", "control"])
def test_prepared_snapshot_does_not_vanish_silently(cluster, surviving_event_count):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir(f"/project/.snap/{SNAPSHOT_NAME}", 0o755)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    # The name is in the table's prepare event, and then in the directory's update.
    object_name = damage.list_journal_objects(cluster, 0)[-1]
    data = read_object(cluster.open_pool(cluster.metadata_pool), object_name)
    offset = 0
    for _ in range(surviving_event_count):
        offset = data.index(ENTRY_SENTINEL, data.index(SNAPSHOT_NAME.encode(), offset))
    damage.overwrite_object(cluster, object_name, offset)
    cluster.recover_filesystem()
    codes = [record["code"] for record in cluster.read_audit_log()]
    with cluster.mount_client() as client:
        is_kept = client.list_directory("/project/.snap") == [SNAPSHOT_NAME]
    assert is_kept or {"snapshot-lost", "snapshot-uncertain"} & set(codes), codes
