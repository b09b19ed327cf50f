"""Before a plan, the mount reads no zeros from a deleted file whose deletion a journal reset has removed."""

import errno

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("is_reset", [True, False], ids=["reset", "control"])
def test_emptied_file_is_not_read_as_a_hole(cluster, is_reset):
    """The MDS empties the objects of a deleted hard-linked file, and keeps them for the snapshot."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/data", b"contents")
        client.link("/project/data", "/project/link")
        client.mkdir("/project/.snap/backup", 0o755)
        object_name = format_object_name(client.get_inode("/project/data"))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/project/link")
        client.unlink("/project/data")
    pool = cluster.open_pool(cluster.data_pool)
    wait_until(lambda: pool.stat(object_name)[0] == 0, "the head object has no data")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if is_reset:
        cluster.reset_journal()
    with Mount(cluster) as mount:
        try:
            assert (mount / "project/data").read_bytes() == b"contents"
        except OSError as error:
            assert error.errno == errno.ESTALE
