"""The successor of a job whose writes stay because a mount has written."""

import json
import re

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from test_upgrade import lose_private_file_in_shared_directory

pytestmark = [
    pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse"),
    pytest.mark.parametrize("has_mount_write", [True, False], ids=["mount-write", "control"]),
]


def publish_directories(cluster, has_mount_write, *plan_options):
    cluster.run_nsrebuild("plan", *plan_options)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    if has_mount_write:
        with Mount(cluster, "--read-write") as mount:
            (mount / "unrelated").write_bytes(b"data")


def test_report_counts_the_findings_of_the_replaced_job(cluster, has_mount_write):
    lose_private_file_in_shared_directory(cluster)
    damage.overwrite_journal(cluster, 0, include_header=True)
    publish_directories(cluster, has_mount_write)
    cluster.recover_filesystem("--keep-offline")
    summary = cluster.recover_filesystem("--restart").stdout
    assert "journal-damaged" in summary and "attributes-lost" in summary
    report_path = cluster.directory / "report.html"
    cluster.run_nsrebuild("report", "--output", report_path)
    document = json.loads(re.search(r'application/json">(.*?)</script>', report_path.read_text())[1])
    counts = document["job"]["plan"]["findings"]
    assert (counts["journal-damaged"], counts["attributes-lost"]) == (1, 1)
    replaced_jobs = [entry["job"] for entry in cluster.query_nsrebuild("status")["replaced_plans"]]
    assert replaced_jobs == [1] * has_mount_write
