"""The findings of a replaced job cost no read of their own."""

import json
import stat

from harness import damage
from harness.mount import Mount
from harness.report import read_report_rows

FILE_COUNT = 1000


def create_empty_files(filesystem):
    filesystem.make_directories("/project/lost")
    for index in range(FILE_COUNT):
        filesystem.mknod(f"/project/lost/file-{index}", stat.S_IFREG | 0o644)
    filesystem.sync_fs()
    return filesystem.get_inode("/project/lost")


def read_osd_operation_count(cluster):
    socket_path = cluster.directory / "run" / "osd.0.asok"
    return json.loads(cluster.run_tool("ceph", "daemon", socket_path, "perf", "dump").stdout)["osd"]["op"]


def count_operations(cluster, function):
    initial_count = read_osd_operation_count(cluster)
    function()
    return read_osd_operation_count(cluster) - initial_count


def count_command_operations(cluster):
    """Returns the number of OSD operations by command."""

    def run_report():
        assert len(read_report_rows(cluster, "attributes-lost")) == FILE_COUNT

    def run_explain():
        cluster.run_nsrebuild("explain", "/project/absent", expected_code=3)

    return {
        "report": count_operations(cluster, run_report),
        "explain": count_operations(cluster, run_explain),
    }


def test_operation_count_is_far_below_the_finding_count(cluster):
    with cluster.mount_client() as client:
        directory_inode = client.call_function(create_empty_files)
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    damage.overwrite_journal(cluster, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "/project/new").write_text("data")
    print("before the replacement:", count_command_operations(cluster))

    cluster.recover_filesystem("--keep-offline", "--restart")

    counts = count_command_operations(cluster)
    print("after the replacement:", counts)
    assert max(counts.values()) < FILE_COUNT / 4, counts
