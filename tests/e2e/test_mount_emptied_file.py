"""The old name of a deleted file gives its former contents or ESTALE, never zeros for removed data."""

import errno

import pytest
import rados

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

CONTENT = b"x" * (9 << 20)


def count_zeros(path, offset=0):
    """Returns 0 if the read fails with ESTALE."""
    try:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read().count(0)
    except OSError as error:
        assert error.errno == errno.ESTALE
        return 0


@pytest.mark.parametrize("has_plan", [True, False], ids=["planned", "control-before-plan"])
def test_partly_purged_file_gives_no_zeros(start_cluster, has_plan):
    cluster = start_cluster(conf={"mds_max_purge_files": 0})
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/data", CONTENT)
        inode = client.get_inode("/project/data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/project/data")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    # The MDS purges in ascending order, so a crash in mid-purge leaves this state.
    damage.delete_objects(cluster, [format_object_name(inode, index) for index in (0, 1)], cluster.data_pool)
    if has_plan:
        cluster.run_nsrebuild("plan")
    with Mount(cluster) as mount:
        assert count_zeros(mount / "project/data") == 0


@pytest.mark.parametrize(
    "snapshot_size, offset",
    [(0, 0), (1000, len(CONTENT) - 100), (len(CONTENT), len(CONTENT) - 100)],
    ids=["empty-in-snapshot", "tail", "control-complete-in-snapshot"],
)
def test_file_that_grew_after_a_snapshot_gives_no_zeros(cluster, snapshot_size, offset):
    """The MDS empties a deleted file that had a hard link, and keeps object 0 for the snapshot."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/data", CONTENT[:snapshot_size])
        client.link("/project/data", "/project/link")
        client.sync_fs()
        client.mkdir("/project/.snap/backup", 0o755)
        client.write_file("/project/data", CONTENT[snapshot_size:], offset=snapshot_size)
        inode = client.get_inode("/project/data")
    cluster.flush_journals()
    purge_queue_header = cluster.open_pool(cluster.metadata_pool).read("500.00000000")
    with cluster.mount_client() as client:
        client.unlink("/project/link")
        client.unlink("/project/data")
        client.sync_fs()

    def get_object_size(index):
        try:
            return cluster.open_pool(cluster.data_pool).stat(format_object_name(inode, index))[0]
        except rados.ObjectNotFound:
            return 0

    def is_purge_complete():
        counters = cluster.run_mds_command(0, "perf dump")["purge_queue"]
        header = cluster.open_pool(cluster.metadata_pool).read("500.00000000")
        return counters["pq_executed"] > 0 and header != purge_queue_header

    wait_until(lambda: not any(map(get_object_size, range(3))), "no object has data")
    wait_until(is_purge_complete, "the purge queue's header is written")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    with Mount(cluster) as mount:
        assert count_zeros(mount / "project/data", offset) == 0
