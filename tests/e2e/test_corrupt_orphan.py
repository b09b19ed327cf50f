"""A corrupt orphan with an intact copy must not revert a mount's chmod and truncation."""

import pytest
import rados

from harness import objects
from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

JOB_NAMESPACE = "fs1.job1"


@pytest.mark.parametrize(
    "prefix, arguments",
    [("mount_orphans.", ["--restart"]), ("mount_orphans.", []), ("copy.mount_orphans.", ["--restart"])],
    ids=["orphan", "orphan-without-restart", "control"],
)
def test_surviving_link_keeps_its_mode_and_content(cluster, prefix, arguments):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/primary", b"public data " * 10)
        client.link("/project/primary", "/project/link")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/primary").unlink()
        (mount / "project/link").chmod(0o600)
        (mount / "project/link").write_bytes(b"a secret")
    pool = cluster.open_pool(STATE_POOL, JOB_NAMESPACE)
    (name,) = (name for name in cluster.list_objects(STATE_POOL, JOB_NAMESPACE) if name.startswith(prefix))
    ((key, value),) = objects.read_omap(pool, name).items()
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (key,), (b"\xff" * len(value),))
        pool.operate_write_op(operation, name)
    cluster.recover_filesystem(*arguments)
    link = cluster.snapshot_tree()["/project/link"]
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    assert (link.mode, link.content) == (0o600, b"a secret"), findings
