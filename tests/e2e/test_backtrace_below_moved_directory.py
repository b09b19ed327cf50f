"""A file's former dirfrag is rolled back. Its new directory was moved too, and only backtraces know it."""

import pytest

from harness import damage
from harness.objects import format_object_name


@pytest.mark.parametrize("had_snapshot", [True, False], ids=["snapshot", "control"])
def test_newer_backtrace_wins_over_an_outdated_dentry(cluster, had_snapshot):
    with cluster.mount_client() as client:
        for path in ("/unrelated", "/source", "/staging/results", "/archive"):
            client.make_directories(path)
        if had_snapshot:
            client.mkdir("/unrelated/.snap/daily", 0o755)
            client.rmdir("/unrelated/.snap/daily")
        client.write_file("/source/file", b"data")
        source_name = format_object_name(client.get_inode("/source"))
        lost_inodes = [client.get_inode(path) for path in ("/staging/results", "/archive")]
    cluster.flush_journals()
    cluster.run_tool("rados", "-p", cluster.metadata_pool, "cp", source_name, "backup")
    for paths in (("/source/file", "/staging/results/file"), ("/staging/results", "/archive/results")):
        with cluster.mount_client() as client:
            client.rename(*paths)
        cluster.flush_journals()
    cluster.fail_flushed_filesystem()
    cluster.run_tool("rados", "-p", cluster.metadata_pool, "cp", "backup", source_name)
    damage.delete_objects(cluster, ["backup"])
    damage.delete_dirfrags(cluster, *lost_inodes)

    cluster.recover_filesystem()

    (path,) = (path for path, entry in cluster.snapshot_tree().items() if entry.content == b"data")
    assert path.endswith("results/file")
