"""An owner that an earlier release inferred is revoked, also if its mount has unlinked the primary dentry."""

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from test_kept_writes_of_replaced_job import publish_directories, requires_previous_release
from test_upgrade import FIRST_UID, SECOND_UID, build_previous_release

PRIMARY_PATH = "/shared/secret"
REMOTE_PATH = "/link"

pytestmark = [
    pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse"),
    requires_previous_release,
    pytest.mark.timeout(1800),
]


@pytest.mark.parametrize(
    "unlinked_path, remaining_path",
    [(PRIMARY_PATH, REMOTE_PATH), (REMOTE_PATH, PRIMARY_PATH)],
    ids=["primary", "control"],
)
def test_remaining_link_of_a_private_file_is_restricted(cluster, unlinked_path, remaining_path):
    with cluster.mount_client() as client:
        client.mkdir("/shared", 0o775)
        client.chown("/shared", FIRST_UID, 500)
        client.write_file(PRIMARY_PATH, b"secret", mode=0o600)
        client.chown(PRIMARY_PATH, SECOND_UID, SECOND_UID)
        client.link(PRIMARY_PATH, REMOTE_PATH)
        directory_inode = client.get_inode("/shared")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "program_path", build_previous_release())
        publish_directories(cluster, False, "--infer-owners")
        with Mount(cluster, "--read-write") as mount:
            (mount / unlinked_path.lstrip("/")).unlink()

    cluster.recover_filesystem("--restart", "--infer-owners")

    entry = cluster.snapshot_tree()[remaining_path]
    assert entry.content == b"secret"
    assert (entry.uid, oct(entry.mode)) in ((0, "0o600"), (SECOND_UID, "0o600"))
