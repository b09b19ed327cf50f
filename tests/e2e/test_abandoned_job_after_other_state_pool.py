"""After `plan` and `undo`, the commands answer for that job, not for an earlier one in another state pool."""

import pytest

from harness import damage


def lose_directory(cluster, path):
    with cluster.mount_client() as client:
        client.make_directories(path)
        client.write_file(f"{path}/file", b"contents")
        inode = client.get_inode(path)
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)


@pytest.mark.parametrize("options", [("--state-pool", "spare"), ()], ids=["other-pool", "control"])
def test_status_and_audit_show_the_newest_job(cluster, options):
    lose_directory(cluster, "/first")
    cluster.recover_filesystem(*options)
    lose_directory(cluster, "/second")
    cluster.run_nsrebuild("plan", "--yes")
    cluster.run_nsrebuild("undo", "--yes")
    assert cluster.query_nsrebuild("status")["phase"] != "finished"
    assert "/first" not in cluster.run_nsrebuild("audit", expected_code=None).stdout
