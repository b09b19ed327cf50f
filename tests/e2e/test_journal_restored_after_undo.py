"""An undone job that lacked the journal must not change the result of a job that has it."""

import pytest

from harness import damage
from test_mtime_after_undo import crash_after_overwrite


@pytest.mark.parametrize("history", ["undo", "control"])
def test_synced_overwrite_advances_the_mtime(cluster, history):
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

    with cluster.mount_client() as reader:
        assert reader.lstat("/table").st_mtime.timestamp() >= start_time
