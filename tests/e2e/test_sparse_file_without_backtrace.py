"""A file that starts with a hole loses only its backtrace xattr, so none of its data is missing."""

import pytest

from harness import damage


@pytest.mark.parametrize("offset", [8 << 20, 0], ids=["leading-hole", "control"])
def test_lost_backtrace_is_no_loss_of_data(cluster, offset):
    with cluster.mount_client() as client:
        client.write_file("/image", b"data", offset)
        inode = client.get_inode("/image")
    cluster.fail_flushed_filesystem()
    damage.delete_backtrace(cluster, inode)
    cluster.recover_filesystem()
    assert "data-missing" not in [record["code"] for record in cluster.read_audit_log()]
