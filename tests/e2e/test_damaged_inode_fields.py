"""A damaged version in a stored inode must not cancel an intact journal."""

import pytest

from test_damaged_layout import flip_dentry_bits

VERSION_OFFSET = 332


@pytest.mark.parametrize(
    ("mask", "uses_recover"),
    [(1 << 20, True), (1 << 20, False), (0, True)],
    ids=["damaged", "control-stock-replay", "control-intact"],
)
def test_damaged_version_does_not_cancel_an_intact_journal(cluster, mask, uses_recover):
    with cluster.mount_client() as client:
        client.write_file("/draft", b"data", mode=0o666)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.chmod("/draft", 0o600)
        client.rename("/draft", "/final")
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    flip_dentry_bits(cluster, "draft", VERSION_OFFSET, mask)
    if uses_recover:
        cluster.recover_filesystem()
    else:
        cluster.replay_journals()
    assert {path: entry.mode for path, entry in cluster.snapshot_tree().items()} == {
        path: entry.mode for path, entry in expected.items()
    }
