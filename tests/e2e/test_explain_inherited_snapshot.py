"""`explain` names an incomplete snapshot for each path by which a client can enter it."""

import os

import pytest

from harness import damage
from harness.objects import format_object_name


@pytest.mark.parametrize(
    "path_format",
    ["/project/.snap/daily/run/result", "/project/run/.snap/_daily_{inode}/result"],
    ids=["own", "inherited"],
)
def test_explain_does_not_call_a_lost_file_of_a_snapshot_intact(cluster, path_format):
    """The file was replaced after the snapshot, and its snapshot dentry is corrupt."""
    with cluster.mount_client() as client:
        client.make_directories("/project/run")
        client.write_file("/project/run/result", b"old")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/daily", 0o755)
        # The descriptor delays the purge, so that the clone gets a backtrace in a stray directory.
        descriptor = client.open("/project/run/result", os.O_RDONLY)
        client.unlink("/project/run/result")
        client.sync_fs()
        cluster.flush_journals()
        client.close(descriptor)
        client.write_file("/project/run/result", b"new")
        path = path_format.format(inode=client.get_inode("/project"))
        assert client.read_file(path) == b"old"
        dirfrag = format_object_name(client.get_inode("/project/run"))
    cluster.wait_until_purged()
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, dirfrag, "result_2", damage.make_garbage(64))
    cluster.recover_filesystem()
    assert "snapshot-incomplete" in cluster.run_nsrebuild("explain", "/project/.snap/daily").stdout
    with cluster.mount_client() as client:
        assert not client.path_exists(path)

    text = cluster.run_nsrebuild("explain", path).stdout
    assert "snapshot-incomplete" in text, f"explain omits the incomplete snapshot: {text}"
