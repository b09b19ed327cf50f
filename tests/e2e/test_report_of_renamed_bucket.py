"""A successor's report lists a replaced job's lost+found entry, also if the mount has renamed its bucket."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.tree import find_paths
from test_kept_writes_of_replaced_job import publish_directories


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed", "control"])
def test_lost_found_entry_is_listed(cluster, is_renamed):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        directory_inode, file_inode = (client.get_inode(path) for path in ("/project", "/project/file"))
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    damage.delete_backtrace(cluster, file_inode)
    publish_directories(cluster, True)
    if is_renamed:
        with Mount(cluster, "--read-write") as mount:
            (bucket,) = (mount / "lost+found/no-backtrace").iterdir()
            bucket.rename(bucket.with_name("reviewed"))
    cluster.recover_filesystem("--restart")

    cluster.run_nsrebuild("report", "--output", cluster.directory / "report.html")

    (path,) = find_paths(cluster.snapshot_tree(), file_inode)
    assert path in (cluster.directory / "report-lost-found.csv").read_text()
