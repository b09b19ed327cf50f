"""A replaced job's finding for a public directory stays on every page after an ancestor is renamed."""

import pytest

from harness import damage
from harness.mount import Mount
from harness.restore import create_entries


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
def test_page_for_everyone_keeps_a_locked_public_directory(cluster, is_replaced):
    directories = ("/data/", "/data/reference/", "/data/reference/genome/", "/scratch/")
    entries = [*((path, 0, 0, 0o755) for path in directories), ("/data/reference/genome/file", 0, 0, 0o644)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        directory_inode = client.get_inode("/data/reference")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "scratch/new").write_bytes(b"data")
    cluster.recover_filesystem("--keep-offline")
    cluster.recover_filesystem(*["--restart"] * is_replaced)
    with cluster.mount_client() as client:
        client.rename("/data", "/renamed")
    cluster.flush_journals()

    cluster.run_nsrebuild("report", "--split-by", "group", f"--output={cluster.directory}/letters/")

    findings = (cluster.directory / "letters/nsrebuild-report-everyone-findings.csv").read_text()
    assert "/reference/genome" in findings, "the locked public directory is on no page"
