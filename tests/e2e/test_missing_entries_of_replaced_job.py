"""A replacing job must not count an entry that its predecessor has found elsewhere as missing."""

import pytest

from harness import damage, objects
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


def create_lost_rename(cluster, names=("kept", "moved")):
    """Only the backtrace records the move of a file from /project/source, whose dirfrag is lost."""
    with cluster.mount_client() as client:
        for path in ("/project/source", "/target", "/other"):
            client.make_directories(path)
        for name in names:
            client.write_file(f"/project/source/{name}", b"data")
        tree = client.snapshot_tree()
    cluster.flush_journals()
    ancestors = [objects.format_object_name(tree[path].inode) for path in ("/", "/project")]
    dirfrags = {name: objects.read_omap(cluster.open_pool(cluster.metadata_pool), name) for name in ancestors}
    with cluster.mount_client() as client:
        client.rename("/project/source/moved", "/target/moved")
    cluster.fail_flushed_filesystem()
    for name, entries in dirfrags.items():
        for key, value in entries.items():
            damage.set_omap_value(cluster, name, key, value)
    damage.delete_dirfrags(cluster, tree["/project/source"].inode, tree["/target"].inode)
    damage.delete_journal(cluster, 0)
    return tree


def list_paths(cluster, code):
    return [record["path"] for record in cluster.read_audit_log() if record["code"] == code]


def publish_and_write(cluster, subtree):
    cluster.run_nsrebuild("plan")
    assert list_paths(cluster, "entries-missing") == []
    cluster.run_nsrebuild("publish", "--yes", "--subtree", subtree)
    with Mount(cluster, "--read-write") as mount:
        (mount / subtree.lstrip("/") / "new_file").touch()


@pytest.mark.parametrize("subtree", ["/", "/target", "/other"], ids=["both", "target", "control"])
def test_moved_entry_is_not_missing(cluster, subtree):
    create_lost_rename(cluster)
    publish_and_write(cluster, subtree)

    cluster.run_nsrebuild("plan", "--restart")

    assert list_paths(cluster, "entries-missing") == []
    assert "/project/source" in list_paths(cluster, "entries-uncertain")


def test_entry_that_is_lost_after_the_first_plan_is_missing(cluster):
    """One entry remains, since the lost journal may have deleted a directory of which nothing does."""
    tree = create_lost_rename(cluster, ("kept", "lost", "moved"))
    publish_and_write(cluster, "/target")
    name = objects.format_object_name(tree["/project/source/lost"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)

    cluster.run_nsrebuild("plan", "--restart")

    assert list_paths(cluster, "entries-missing") == ["/project/source"]
