"""An undamaged crash must not make a snapshot uncertain."""

import pytest


@pytest.mark.parametrize("contents", [b"", b"data"], ids=["sparse", "control"])
def test_snapshot_of_a_new_file_is_not_uncertain(cluster, contents):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", contents)
        client.truncate("/project/file", 4096)
        client.mkdir("/project/.snap/daily", 0o755)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()
    assert "snapshot-uncertain" not in [record["code"] for record in cluster.read_audit_log()]
