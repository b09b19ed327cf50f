"""Before a plan, the mount reads the holes of an undamaged file that has shrunk since a snapshot."""

import errno

import pytest

from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def create_sparse_file(cluster, truncated_size):
    """Returns its contents."""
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
    return expected


@pytest.mark.parametrize("loses_journal", [False, True], ids=["shortened", "shortened-without-journal"])
def test_holes_after_a_stored_truncation_are_readable(cluster, loses_journal):
    expected = create_sparse_file(cluster, 1000)
    if loses_journal:
        cluster.open_pool(cluster.metadata_pool).remove_object("200.00000000")
    with Mount(cluster) as mount:
        assert (mount / "project/image").read_bytes() == expected


def test_holes_of_an_emptied_object_are_refused_until_the_plan(cluster):
    """A file whose deletion a lost journal held has the same objects, and must not read as zeros."""
    expected = create_sparse_file(cluster, 0)
    with Mount(cluster) as mount, pytest.raises(OSError) as raised:
        (mount / "project/image").read_bytes()
    assert raised.value.errno == errno.ESTALE

    cluster.run_nsrebuild("plan")
    with Mount(cluster) as mount:
        assert (mount / "project/image").read_bytes() == expected
