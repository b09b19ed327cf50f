"""A job must not reopen the filesystem from a damaged orphan whose copy is intact."""

import struct

import pytest
import rados

from harness import objects
from harness.golden import STATE_POOL
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

JOB_NAMESPACE = "fs1.job1"
STALE_JOB_EXIT_CODE = 3


def replace_orphan(cluster, transform_value):
    """Sets the only orphan to `transform_value(value)`, or removes its key if that is None."""
    pool = cluster.open_pool(STATE_POOL, JOB_NAMESPACE)
    names = cluster.list_objects(STATE_POOL, JOB_NAMESPACE)
    (name,) = (name for name in names if name.startswith("mount_orphans."))
    ((key, value),) = objects.read_omap(pool, name).items()
    with rados.WriteOpCtx() as operation:
        if (damaged_value := transform_value(value)) is None:
            pool.remove_omap_keys(operation, (key,))
        else:
            pool.set_omap(operation, (key,), (damaged_value,))
        pool.operate_write_op(operation, name)


def clear_link_count(value):
    """Flips one bit: `nlink`, which follows the mode, uid and gid, changes from 1 to 0."""
    offset = value.index(struct.pack("<I", 0o100644)) + 12
    assert value[offset] == 1
    return value[:offset] + b"\0" + value[offset + 1 :]


@pytest.mark.parametrize(
    "damage_kind, command",
    [
        ("inode-number", "publish"),
        ("lost-key", "publish"),
        ("truncated", "publish"),
        ("link-count", "recover"),
        pytest.param("inode-number", "recover", id="control"),
    ],
)
def test_surviving_name_keeps_its_content(cluster, damage_kind, command):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/removed", b"content")
        if damage_kind == "inode-number":
            client.write_file("/project/kept", b"content")
        else:
            client.link("/project/removed", "/project/kept")
        removed_inode = struct.pack("<Q", client.get_inode("/project/removed"))
        kept_object = objects.format_object_name(client.get_inode("/project/kept"))
        kept_inode = struct.pack("<Q", client.get_inode("/project/kept"))
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/removed").unlink()
    transforms = {
        "inode-number": lambda value: value.replace(removed_inode, kept_inode, 1),
        "link-count": clear_link_count,
        "lost-key": lambda value: None,
        "truncated": lambda value: value[: len(value) // 2],
    }
    replace_orphan(cluster, transforms[damage_kind])
    result = cluster.run_nsrebuild(command, "--yes", "--ambiguous-clients=ignore", expected_code=None)
    assert result.returncode in (0, STALE_JOB_EXIT_CODE), result.stderr
    if result.returncode == STALE_JOB_EXIT_CODE:
        cluster.recover_filesystem("--restart")
    cluster.wait_until_purged()
    assert kept_object in cluster.list_objects(cluster.data_pool), "the MDS has purged the file"
    with cluster.mount_client() as client:
        assert client.read_file("/project/kept") == b"content"
