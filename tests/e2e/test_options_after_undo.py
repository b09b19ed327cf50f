"""A corrupt control record must not make a command inherit the options of an undone job."""

import pytest
import rados

from harness import damage
from harness.golden import STATE_POOL

DIRECTORY_UID = 1000
FILE_UID = 2000


def lose_file_owner(cluster):
    """`--infer-owners` then gives /home/file to DIRECTORY_UID."""
    with cluster.mount_client() as client:
        client.mkdir("/home", 0o700)
        client.write_file("/home/file", b"data", mode=0o600)
        client.chown("/home", DIRECTORY_UID, DIRECTORY_UID)
        client.chown("/home/file", FILE_UID, FILE_UID)
        inode = client.get_inode("/home")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)


@pytest.mark.parametrize("is_corrupt", [True, False], ids=["corrupt", "control"])
def test_recover_does_not_inherit_from_an_undone_job(cluster, is_corrupt):
    lose_file_owner(cluster)
    cluster.recover_filesystem("--keep-offline", "--infer-owners")
    cluster.run_nsrebuild("undo")
    if is_corrupt:
        pool = cluster.open_pool(STATE_POOL, "fs1.job1")
        with rados.WriteOpCtx() as operation:
            pool.set_omap(operation, ("control",), (b"\xff" * 32,))
            pool.operate_write_op(operation, "recovery_control")

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/home/file"].uid == 0
