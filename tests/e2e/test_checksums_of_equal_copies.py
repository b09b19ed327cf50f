"""All copies of a damaged object are equal, so the checksums of the scan must not refuse the job."""

import pytest

from harness import damage, faults
from harness.objects import format_object_name
from harness.scan_paths import CLASS_CONF, restrict_devices
from test_damaged_tables import write_files
from test_replica_copies import locate_object

FIRST_HALF_FRAG = 0x01000000


def create_filesystem(start_cluster, conf):
    """Returns the cluster, and the inodes of a directory and of a file in it."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=True, conf=conf)
    with cluster.mount_client() as client:
        client.call_function(write_files, {"/directory": 3})
        inodes = client.get_inode("/directory"), client.get_inode("/directory/sample-00001")
    cluster.fail_flushed_filesystem()
    return cluster, *inodes


def test_damaged_header_is_no_difference_after_the_primarys_agent_has_returned(start_cluster):
    cluster, _, file_inode = create_filesystem(start_cluster, {})
    name, pool = format_object_name(file_inode), cluster.open_pool(cluster.data_pool)
    pool.set_xattr(name, "parent", b"\x09\x09" + pool.get_xattr(name, "parent")[2:])
    _, (primary, replica) = locate_object(cluster, name, cluster.data_pool)
    command = faults.start_until_logged(
        cluster, "stage scan_journals accepts", "plan", *restrict_devices(cluster, replica)
    )
    command.kill()
    command.wait()
    result = cluster.run_nsrebuild("plan", *restrict_devices(cluster, primary, replica), expected_code=None)
    assert result.returncode == 0, f"equal copies are refused: {result.stderr}"


@pytest.mark.parametrize("fault", ["xattr_of_a_later_fragment", "empty_omap_key"])
def test_damaged_dirfrag_is_no_difference_of_copies(start_cluster, fault):
    cluster, directory_inode, _ = create_filesystem(start_cluster, CLASS_CONF)
    name, pool = format_object_name(directory_inode), cluster.open_pool(cluster.metadata_pool)
    options = []
    if fault == "xattr_of_a_later_fragment":
        copy_name = format_object_name(directory_inode, FIRST_HALF_FRAG)
        cluster.run_tool("rados", "-p", cluster.metadata_pool, "cp", name, copy_name)
        assert pool.get_xattr(copy_name, "parent")
    else:
        damage.set_omap_value(cluster, name, "", b"value")
        options = ["--scan-path", "osd"]
    result = cluster.run_nsrebuild("plan", *options, expected_code=None)
    assert result.returncode == 0, f"equal copies are refused: {result.stderr}"
