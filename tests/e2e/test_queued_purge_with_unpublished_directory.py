"""A file of the purge queue regains no name if a replaced job has published only lost+found."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("options", [("--restart",), ()], ids=["restart", "control"])
def test_removed_link_does_not_return(cluster, options):
    cluster.run_mds_command(0, "config set", var="mds_max_purge_files", val=["0"])
    with cluster.mount_client() as client:
        for directory in ("/source", "/links", "/intact"):
            client.make_directories(directory)
        client.write_file("/source/file", b"deleted")
        client.link("/source/file", "/links/file")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/links/file")
        client.unlink("/source/file")
    queue_object = format_object_name(0x500, 1)
    wait_until(lambda: queue_object in cluster.list_objects(cluster.metadata_pool), "the purge is queued")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/lost+found")
    with Mount(cluster, "--read-write") as mount:
        (mount / "intact/new_file").touch()
        assert not (mount / "links/file").exists()

    cluster.recover_filesystem(*options)

    assert "/links/file" not in cluster.snapshot_tree()
