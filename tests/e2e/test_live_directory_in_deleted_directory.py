"""A directory that has left a deleted one must not be presented as deleted after the loss of its records."""

import pytest

from harness import damage
from harness.tree import find_paths


@pytest.mark.parametrize("loses_own_dirfrag", [True, False], ids=["both-dirfrags", "control-parent-only"])
def test_file_of_a_moved_directory_is_not_presented_as_deleted(cluster, loses_own_dirfrag):
    with cluster.mount_client() as client:
        client.make_directories("/scratch/run")
        client.make_directories("/results")
        client.write_file("/scratch/run/table", b"table")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/scratch/run", "/results/run")
    expected = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.rmdir("/scratch")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, expected["/results"].inode)
    if loses_own_dirfrag:
        damage.delete_dirfrags(cluster, expected["/results/run"].inode)
    print(cluster.recover_filesystem().stdout)
    (path,) = find_paths(cluster.snapshot_tree(), expected["/results/run/table"].inode)
    assert not path.startswith("/lost+found/deleted/")
