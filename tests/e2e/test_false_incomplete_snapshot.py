"""The loss of an idle rank's journal does not make an exact snapshot of another rank incomplete."""

import pytest

from harness import damage
from harness.tree import assert_trees_equal

SNAPSHOT = "/project/.snap/daily"


@pytest.mark.parametrize("is_flushed", [False, True], ids=["unstored-directory", "control-stored-directory"])
def test_exact_snapshot_is_not_incomplete(start_cluster, is_flushed):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/idle/unused")
        client.make_directories("/project")
        cluster.pin_directory(client, "/idle", 1)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/project/run", 0o755)
        client.write_file("/project/run/table", b"data")
        client.sync_fs()
        client.mkdir(SNAPSHOT, 0o755)
    expected = cluster.snapshot_tree(SNAPSHOT)
    if is_flushed:
        cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)

    cluster.recover_filesystem()

    assert_trees_equal(cluster.snapshot_tree(SNAPSHOT), expected)
    codes = {record["code"] for record in cluster.read_audit_log()}
    assert not codes & {
        "snapshot-incomplete",
        "snapshot-entries-lost",
    }, "an exact snapshot is reported as lost"
