"""A directory that a real MDS has split many times. `--directory-entries 1000000` gives the full size."""

import os
import stat

import pytest

from harness import damage, objects
from harness.checks import (
    assert_no_inode_reuse,
    assert_no_mds_damage,
    assert_recovery_changes_nothing,
    run_scrub,
)

DIRECTORY = "/parent/large"
TIMEOUT = 3600
MAX_REBUILT_FRAGMENT_SIZE = 10_000


def create_empty_files(filesystem, count):
    filesystem.make_directories(DIRECTORY)
    for index in range(count):
        filesystem.mknod(f"{DIRECTORY}/file-{index}", stat.S_IFREG | 0o644)
    filesystem.sync_fs()


def list_inodes(filesystem):
    """Returns the inode of each name. A snapshot of the tree would take several requests per file."""
    handle = filesystem.opendir(DIRECTORY)
    entries = iter(lambda: filesystem.readdir(handle), None)
    inodes = {os.fsdecode(entry.d_name): entry.d_ino for entry in entries if entry.is_file()}
    filesystem.closedir(handle)
    return inodes


def remove_files(filesystem, count):
    """Each removal also shows that a lookup finds the name in the fragment that it hashes to."""
    for index in range(count):
        filesystem.unlink(f"{DIRECTORY}/file-{index}")
    filesystem.remove_tree("/")


def run_in_client(cluster, function, *arguments):
    with cluster.mount_client() as client:
        client.timeout = TIMEOUT
        return client.call_function(function, *arguments)


@pytest.mark.timeout(4 * TIMEOUT)
def test_large_directory_is_rebuilt(start_cluster, request):
    count = request.config.getoption("directory_entries")
    cluster = start_cluster()
    run_in_client(cluster, create_empty_files, count)
    expected_inodes = run_in_client(cluster, list_inodes)
    assert len(expected_inodes) == count
    with cluster.mount_client() as client:
        parent, directory = client.get_inode("/parent"), client.get_inode(DIRECTORY)

    def list_leaves():
        return objects.list_inode_objects(cluster, cluster.metadata_pool, directory)[1:]

    def recover_and_check():
        cluster.recover_filesystem(timeout=TIMEOUT)
        # pytest would take hours to explain a difference between the dictionaries themselves.
        assert not run_in_client(cluster, list_inodes).items() ^ expected_inodes.items()
        with cluster.mount_client() as client:
            assert int(client.getxattr("/", "ceph.dir.rfiles")) == count
        run_scrub(cluster, ["/", "~mds0"], timeout=TIMEOUT)
        assert_no_mds_damage(cluster)

    print("losing the fragtree and every second fragment")
    cluster.fail_flushed_filesystem()
    assert len(list_leaves()) >= 8
    damage.delete_objects(cluster, list_leaves()[::2])
    damage.delete_dirfrags(cluster, parent)
    recover_and_check()

    print("losing the fragtree and every fragment")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, parent, directory)
    recover_and_check()
    assert len(list_leaves()) >= count / MAX_REBUILT_FRAGMENT_SIZE

    assert_recovery_changes_nothing(cluster)
    assert_no_inode_reuse(cluster, {})
    run_in_client(cluster, remove_files, count)
    assert list(cluster.snapshot_tree()) == ["/"]
    assert_no_mds_damage(cluster)
