"""An undone job that lacked the journal has replaced the last writer of an open file without a record."""

import pytest

from harness import damage
from harness.findings import assert_mtime_is_current_or_uncertain
from test_mtime_after_undo import crash_after_overwrite


@pytest.mark.parametrize("history", ["undo", "control"])
def test_synced_overwrite_advances_the_mtime_or_is_reported(cluster, history):
    _, start_time = crash_after_overwrite(cluster)
    pool = cluster.open_pool(cluster.metadata_pool)
    backup = {name: pool.read(name, pool.stat(name)[0]) for name in damage.list_journal_objects(cluster, 0)}
    damage.delete_objects(cluster, backup)
    if history == "undo":
        cluster.recover_filesystem("--keep-offline")
        cluster.run_nsrebuild("undo")
    for name, content in backup.items():
        pool.write_full(name, content)

    cluster.recover_filesystem()

    entry = cluster.snapshot_tree()["/table"]
    assert entry.content == b"bbbb"
    if history == "undo":
        assert_mtime_is_current_or_uncertain(cluster, "/table", start_time)
    else:
        assert entry.mtime.timestamp() >= start_time
