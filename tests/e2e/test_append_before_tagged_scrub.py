"""An append whose size was only in a lost journal is kept, although an MDS has tagged the file since.

A scrub with a tag sets the xattr `scrub_tag` of object 0, so the MDS is its last writer without having
written a backtrace.
"""

import pytest

from harness import damage, objects
from harness.process import wait_until


def has_scrub_tag(cluster, inode):
    arguments = ("-p", cluster.data_pool, "listxattr", objects.format_object_name(inode))
    return "scrub_tag" in cluster.run_tool("rados", *arguments).stdout


@pytest.mark.parametrize("is_tagged", [True, False], ids=["tagged", "control-untagged"])
def test_append_is_kept(start_cluster, is_tagged):
    cluster = start_cluster(device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/data")
        client.write_file("/data/log", b"first")
        inode = client.get_inode("/data/log")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/data/log", b" and second", len(b"first"))
    if is_tagged:
        cluster.run_mds_command(0, "tag path", path="/data", tag="weekly")
        wait_until(lambda: has_scrub_tag(cluster, inode), "the MDS tags object 0")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])

    with cluster.mount_client() as client:
        assert client.read_file("/data/log") == b"first and second", "the synced append is cut off"
