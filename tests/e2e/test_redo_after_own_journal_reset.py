"""On an undamaged filesystem, the successor of a job whose mount has written asks nobody to redo work."""

import pytest

from harness.mount import Mount


@pytest.mark.parametrize("has_reset_journal", [False, True], ids=["planned", "repaired"])
@pytest.mark.parametrize("has_mount_write", [False, True], ids=["control", "mount"])
def test_undamaged_filesystem_has_no_uncertain_subtree(cluster, has_mount_write, has_reset_journal):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    if has_mount_write:
        with Mount(cluster, "--read-write") as mount:
            (mount / "project/new").write_bytes(b"data")
    if has_reset_journal:
        cluster.recover_filesystem("--keep-offline")

    output = cluster.recover_filesystem("--restart").stdout

    assert "Redo the work" not in output, "no journal has lost a change, but users must redo their work"
