"""A data object that is lost after the scan gets a finding, although the mount has written to its file."""

import pytest

from harness import damage, faults
from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.mark.parametrize("appended_name", ["log", "other"], ids=["same-file", "control-other-file"])
def test_object_that_is_lost_before_an_append_is_reported(cluster, appended_name):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/log", b"x" * 1000)
        inode = client.get_inode("/project/log")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--subtree", "/", "--yes")
    damage.delete_objects(cluster, [format_object_name(inode)], cluster.data_pool)
    with Mount(cluster, "--read-write") as mount:
        try:
            with (mount / "project" / appended_name).open("ab") as file:
                file.write(b"appended")
        except OSError as error:
            print(f"the append was refused: {error}")

    if cluster.run_nsrebuild("publish", "--yes", expected_code=None).returncode == faults.EXIT_REFUSED:
        cluster.recover_filesystem()
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    assert ("data-missing", "/project/log") in findings


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control-kept"])
def test_later_object_that_is_lost_is_told_from_those_that_a_truncation_removed(cluster, is_lost):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/data", b"x" * (13 << 20))
        inode = client.get_inode("/project/data")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount, (mount / "project/data").open("r+b") as file:
        file.truncate(8 << 20)
        file.seek(8 << 20)
        file.write(b"creates the third object again")
    if is_lost:
        damage.delete_objects(cluster, [format_object_name(inode, 1)], cluster.data_pool)
    result = cluster.run_nsrebuild("publish", "--yes", expected_code=faults.EXIT_REFUSED if is_lost else 0)
    assert (format_object_name(inode, 1) in result.stderr) == is_lost
