"""A dense file in a RADOS namespace loses object 0, alone or with one more object."""

import pytest

from harness.findings import list_path_findings
from harness.objects import format_object_name
from test_lost_object_in_rados_namespace import OBJECT_SIZE, create_tenant_directory


@pytest.mark.parametrize(
    "lost_indexes", [(0, 1), (0, 2), (0,)], ids=["first-two", "first-and-last", "control"]
)
def test_lost_first_object_has_a_finding(cluster, lost_indexes):
    with cluster.mount_client() as client:
        create_tenant_directory(client)
        client.write_file("/tenant/table", b"d" * (2 * OBJECT_SIZE + 1))
        inode = client.get_inode("/tenant/table")
    cluster.fail_flushed_filesystem()
    for index in lost_indexes:
        cluster.open_pool(cluster.data_pool, "tenant").remove_object(format_object_name(inode, index))

    summary = cluster.run_nsrebuild("plan").stdout

    assert list_path_findings(cluster, "/tenant/table"), f"lost data has no finding: {summary}"
