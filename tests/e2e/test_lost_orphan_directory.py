"""A lost orphan directory must not revert a mount's chmod and truncation to a journal's older inode."""

import pytest

from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

JOB_NAMESPACE = "fs1.job1"


@pytest.mark.parametrize(
    "loses_object, is_flushed",
    [(True, False), (True, True), (False, False)],
    ids=["journaled", "control-stored", "control-kept"],
)
def test_surviving_link_keeps_its_mode_and_content(cluster, loses_object, is_flushed):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in ("primary", "deleted"):
            client.write_file(f"/project/{name}", b"public data " * 10)
            client.chown(f"/project/{name}", 1001, 1001)
        client.link("/project/primary", "/project/link")
    if is_flushed:
        cluster.flush_journals()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/link").chmod(0o600)
        (mount / "project/link").write_bytes(b"a secret")
        (mount / "project/deleted").unlink()
        (mount / "project/primary").unlink()
    for name in cluster.list_objects(STATE_POOL, JOB_NAMESPACE):
        if loses_object and name.startswith("mount_orphans."):
            cluster.open_pool(STATE_POOL, JOB_NAMESPACE).remove_object(name)
    cluster.recover_filesystem("--restart")
    link = cluster.snapshot_tree()["/project/link"]
    assert (link.mode, link.content) == (0o600, b"a secret")
