"""A replacing job must not take the snapshot ids that its predecessor has skipped for a lost snapshot."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_journal_lost", [True, False], ids=["lost-journal", "control"])
def test_filesystem_without_snapshots_has_no_snapshot_finding(cluster, is_journal_lost):
    with cluster.mount_client() as client:
        client.make_directories("/project")
    cluster.fail_flushed_filesystem()
    if is_journal_lost:
        damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/file").touch()

    cluster.run_nsrebuild("plan", "--restart")
    assert [record for record in cluster.read_audit_log() if record["code"].startswith("snapshot-")] == []
