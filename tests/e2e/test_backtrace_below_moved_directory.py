"""A file's former dirfrag is rolled back. Its new directory was moved too, and only backtraces know it."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name


@pytest.mark.parametrize("had_snapshot", [True, False], ids=["snapshot", "control"])
def test_newer_backtrace_wins_or_is_reported(cluster, had_snapshot):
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
    if had_snapshot:
        # The backtrace may be that of the removed snapshot's inode, in a directory that has been purged.
        assert path == "/source/file"
        detail = list_path_findings(cluster, path)["location-uncertain"]["detail"]
        assert detail == f"it may be 'file' in directory {lost_inodes[0]:#x}"
    else:
        assert path.endswith("results/file")
