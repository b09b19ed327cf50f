"""The report must keep the findings of a replaced job whose writes stay."""

import json
import re

import pytest

from cases import create_files
from cases.snapshots import snap_realm_lost
from harness import damage
from harness.mount import Mount, is_fuse_accessible


def read_finding_counts(cluster):
    path = cluster.directory / "report.html"
    cluster.run_nsrebuild("report", "--output", path)
    document = json.loads(re.search(r'application/json">(.*?)</script>', path.read_text())[1])
    return document["job"]["plan"]["findings"]


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.parametrize("renamed_path", ["/project/run", "/project/other"], ids=["ancestor", "control"])
def test_lost_attributes_are_reported_after_a_rename(cluster, renamed_path):
    with cluster.mount_client() as client:
        create_files(client, "/project/run/lost", 2)
        create_files(client, "/project/other", 1)
        inode = client.get_inode("/project/run/lost")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / renamed_path).rename(mount / "/project/renamed")

    cluster.recover_filesystem("--restart")

    assert read_finding_counts(cluster).get("attributes-lost") == 2


@pytest.mark.parametrize("is_stale", [True, False], ids=["stale", "control"])
def test_incomplete_snapshot_is_reported(cluster, is_stale):
    snap_realm_lost(cluster)
    cluster.recover_filesystem("--keep-offline")
    if is_stale:
        cluster.open_pool(cluster.metadata_pool).set_xattr("1.00000000", "outside", b"write")

    cluster.recover_filesystem()

    assert "snapshot-incomplete" in read_finding_counts(cluster)
