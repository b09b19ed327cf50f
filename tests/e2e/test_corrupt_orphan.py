"""A corrupt orphan with an intact copy must not revert a mount's chmod and truncation."""

import struct

import pytest
import rados

from harness import objects
from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

JOB_NAMESPACE = "fs1.job1"


def create_orphan(cluster):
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


def overwrite_value(value):
    return b"\xff" * len(value)


def flip_mode_bit(value):
    assert struct.pack("<I", 0o100600) in value
    return value.replace(struct.pack("<I", 0o100600), struct.pack("<I", 0o100604))


def corrupt_orphan(cluster, prefix, transform_value):
    pool = cluster.open_pool(STATE_POOL, JOB_NAMESPACE)
    (name,) = (name for name in cluster.list_objects(STATE_POOL, JOB_NAMESPACE) if name.startswith(prefix))
    ((key, value),) = objects.read_omap(pool, name).items()
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (key,), (transform_value(value),))
        pool.operate_write_op(operation, name)


@pytest.mark.parametrize(
    "prefix, transform_value, arguments",
    [
        ("mount_orphans.", overwrite_value, ["--restart"]),
        ("mount_orphans.", overwrite_value, []),
        ("mount_orphans.", flip_mode_bit, []),
        ("copy.mount_orphans.", overwrite_value, ["--restart"]),
    ],
    ids=["orphan", "orphan-without-restart", "plausible-mode", "control"],
)
def test_surviving_link_keeps_its_mode_and_content(cluster, prefix, transform_value, arguments):
    create_orphan(cluster)
    corrupt_orphan(cluster, prefix, transform_value)
    if transform_value is flip_mode_bit:
        with Mount(cluster) as mount, pytest.raises(OSError, match="Input/output error"):
            (mount / "project/link").stat()
    cluster.recover_filesystem(*arguments)
    link = cluster.snapshot_tree()["/project/link"]
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    assert (link.mode, link.content) == (0o600, b"a secret"), findings


@pytest.mark.parametrize("transform_value", [overwrite_value, flip_mode_bit])
def test_surviving_link_is_restricted_if_the_copy_is_corrupt_too(cluster, transform_value):
    create_orphan(cluster)
    for prefix in ("mount_orphans.", "copy.mount_orphans."):
        corrupt_orphan(cluster, prefix, transform_value)
    cluster.recover_filesystem("--restart")
    tree = cluster.snapshot_tree()
    assert "/project/primary" not in tree
    assert tree["/project/link"].mode == 0o600
    assert tree["/project/link"].content.startswith(b"a secret")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    assert ("attributes-lost", "/project/link") in findings


@pytest.mark.parametrize("is_flushed", [False, True], ids=["journaled", "flushed"])
def test_removed_name_does_not_return_if_the_copy_is_corrupt_too(cluster, is_flushed):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/removed", b"content")
    if is_flushed:
        cluster.flush_journals()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/removed").unlink()
    for prefix in ("mount_orphans.", "copy.mount_orphans."):
        corrupt_orphan(cluster, prefix, overwrite_value)
    cluster.recover_filesystem()
    assert "/project/removed" not in cluster.snapshot_tree()
