"""Before a plan, the mount reads the holes of an undamaged file that has shrunk since a snapshot."""

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize(
    "truncated_size, loses_journal",
    [(1000, False), (0, False), (1000, True)],
    ids=["shortened", "emptied", "shortened-without-journal"],
)
def test_holes_after_a_stored_truncation_are_readable(cluster, truncated_size, loses_journal):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/image", b"x" * 100_000)
        client.mkdir("/project/.snap/backup", 0o755)
    with cluster.mount_client() as client:
        client.truncate("/project/image", truncated_size)
        client.truncate("/project/image", 200_000)
        expected = client.read_file("/project/image")
    cluster.flush_journals()
    cluster.fail_flushed_filesystem()
    if loses_journal:
        cluster.open_pool(cluster.metadata_pool).remove_object("200.00000000")
    with Mount(cluster) as mount:
        assert (mount / "project/image").read_bytes() == expected
