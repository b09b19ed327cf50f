"""A rename to another rank in the second of the file's creation does not look like a reused inode number."""

from harness import damage
from harness.objects import format_object_name


def test_file_returns_to_the_lost_destination_of_its_rename(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/source")
        client.make_directories("/pinned/destination")
        cluster.pin_directory(client, "/pinned", 1)
        destination = client.get_inode("/pinned/destination")
        cluster.flush_journals()
        client.write_file("/source/file", b"content")
        client.sync_fs()
        inode, creation_time = client.get_inode("/source/file"), client.lstat("/source/file").st_ctime
        client.rename("/source/file", "/pinned/destination/file")
        client.sync_fs()
    cluster.flush_journals(ranks=[1])  # Rank 0 keeps the creation and its peer update.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, destination)
    # The flush has set the mtime of the object. This is the end of the second of the creation.
    seconds = int(creation_time.timestamp()) + 1
    cluster.run_tool("rados", "-p", cluster.data_pool, "touch", format_object_name(inode, 0), seconds)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/pinned/destination/file"].content == b"content"
