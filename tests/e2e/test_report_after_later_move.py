"""A group's report has no name of a private directory into which a user has moved files since the repair."""

import pytest

from harness import damage
from harness.mount import Mount
from harness.restore import create_entries

USER, GROUP = 1001, 2001
PRIVATE_NAME = "private-name"


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
def test_finding_of_a_replaced_job_does_not_show_a_later_private_path(cluster, is_replaced):
    entries = [
        ("/home/", USER, USER, 0o700),
        (f"/home/{PRIVATE_NAME}/", USER, USER, 0o700),
        ("/project/", 0, GROUP, 0o2770),
        ("/project/run/", USER, GROUP, 0o2770),
        ("/project/run/file", USER, GROUP, 0o660),
        ("/scratch/", 0, 0, 0o1777),
    ]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        directory_inode = client.get_inode("/project/run")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "scratch/new").write_bytes(b"data")
    cluster.recover_filesystem("--keep-offline")
    cluster.recover_filesystem(*["--restart"] * is_replaced)
    with cluster.mount_client() as client:
        client.rename("/project/run", f"/home/{PRIVATE_NAME}/run")
    cluster.flush_journals()

    result = cluster.query_nsrebuild(
        "report", "--split-by", "group", f"--output={cluster.directory}/letters/"
    )

    (report,) = (report for report in result["reports"] if report.get("gid") == GROUP)
    findings = (cluster.directory / report["findings_csv"]).read_text()
    assert "attributes-lost" in findings
    assert PRIVATE_NAME not in findings, "the group's report has a name from a user's private directory"
