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
