"""The guards of `restore-attributes` also hold if a replaced job has written the repair."""

import pytest

import test_restore_live_users as live_users
import test_restore_outdated_source as outdated_source
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.fixture(params=[False, True], ids=["control", "replaced"])
def mounted_cluster(request, cluster, monkeypatch):
    """A mount writes during each recovery. Unless it is the control, --restart then replaces the job."""
    recover_filesystem = cluster.recover_filesystem

    def recover_after_mount_write():
        cluster.run_nsrebuild("plan")
        cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
        with Mount(cluster, "--read-write") as mount:
            (mount / "new").write_bytes(b"data")
        recover_filesystem("--keep-offline")
        return recover_filesystem(*["--restart"] * request.param)

    monkeypatch.setattr(cluster, "recover_filesystem", recover_after_mount_write)
    return cluster


def test_layout_that_was_set_after_the_repair_stays(mounted_cluster):
    outdated_source.test_layout_that_was_set_after_the_repair_stays(mounted_cluster)


def test_names_return_to_a_directory_that_users_have_written(mounted_cluster):
    paths = live_users.restore_after_use(mounted_cluster, new_file_count=10)
    assert paths == ["/d/data", "/d/link"], "the backup's names have not returned"
