"""Wherever one kind of damage gets the verdict "No damage", a stock MDS's replay must give the right tree."""

import pytest

from harness import damage
from harness.objects import format_object_name
from harness.tree import assert_no_problems, list_differences

FIELDS = ("inode", "mode", "uid", "content")


def delete_metadata_object(name):
    return lambda cluster, _: damage.delete_objects(cluster, [name])


def reset_table(name):
    return lambda cluster, _: cluster.run_tool("cephfs-table-tool", "cephfs:all", "reset", name)


def edit_dentry(edit, directory, name):
    return lambda cluster, tree: edit(cluster, tree[directory].inode, name)


def edit_inode(edit, path):
    return lambda cluster, tree: edit(cluster, tree[path].inode)


def delete_first_object(cluster, inode):
    damage.delete_objects(cluster, [format_object_name(inode)], cluster.data_pool)


# The journal has /a/b as a clean ancestor, and /a/b/changed as a dirty dentry.
DAMAGES = {
    "none": lambda cluster, _: None,
    **{f"reset_{name}": reset_table(name) for name in ("inode", "snap", "session")},
    **{
        name: delete_metadata_object(name)
        for name in (
            "mds0_inotable",
            "mds0_sessionmap",
            "mds_snaptable",
            "mds0_openfiles.0",
            "1.00000000.inode",
            "100.00000000.inode",
        )
    },
    "reset_journal": lambda cluster, _: cluster.reset_journal(),
    "ancestor_dentry": edit_dentry(damage.delete_dentry, "/a", "b"),
    "changed_dentry": edit_dentry(damage.delete_dentry, "/a/b", "changed"),
    "linked_dentry": edit_dentry(damage.delete_dentry, "/a/b", "linked"),
    "hard_link": edit_dentry(damage.delete_dentry, "/a", "link"),
    "corrupt_dentry": edit_dentry(damage.corrupt_dentry, "/a/b", "changed"),
    "dirfrag": edit_inode(damage.delete_dirfrags, "/a/b"),
    "fnode": edit_inode(damage.corrupt_fnode, "/a/b"),
    "backtrace": edit_inode(damage.delete_backtrace, "/a/b/linked"),
    "corrupt_backtrace": edit_inode(damage.corrupt_backtrace, "/a/b/linked"),
    "data_object": edit_inode(delete_first_object, "/a/b/changed"),
}


def crash_with_journaled_changes(cluster):
    """Returns the tree at the crash."""
    with cluster.mount_client() as client:
        client.make_directories("/a/b")
        for name in ("changed", "linked", "old"):
            client.write_file(f"/a/b/{name}", name.encode())
        client.link("/a/b/linked", "/a/link")
        client.make_directories("/snapped")
        client.write_file("/snapped/file", b"v1")
        client.mkdir("/snapped/.snap/daily", 0o755)
        client.write_file("/snapped/file", b"v2")
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        for name in ("changed", "linked"):
            client.chmod(f"/a/b/{name}", 0o600)
        client.rename("/a/b/old", "/a/renamed")
        client.write_file("/a/b/new", b"new")
        tree = client.snapshot_tree()
    cluster.fail_filesystem()
    return tree


@pytest.mark.parametrize("name", DAMAGES)
def test_verdict_no_damage_implies_a_correct_replay(cluster, name):
    tree = crash_with_journaled_changes(cluster)
    DAMAGES[name](cluster, tree)
    cluster.run_nsrebuild("plan")
    verdict = cluster.query_nsrebuild("status")["plan"]["verdict"]
    assert verdict == "no-damage" or name != "none"
    if verdict != "no-damage":
        return

    cluster.run_nsrebuild("undo", "--yes")
    cluster.start_replay()
    cluster.wait_until_active()
    with cluster.mount_client() as client:
        client.make_directories("/later")
        for index in range(20):
            client.write_file(f"/later/file{index}", b"later")
        client.mkdir("/later/.snap/temporary", 0o755)
        client.rmdir("/later/.snap/temporary")
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()

    with cluster.mount_client() as client:
        assert client.read_file("/a/link") == b"linked"
        assert client.read_file("/snapped/.snap/daily/file") == b"v1"
        actual = {
            path: entry for path, entry in client.snapshot_tree().items() if not path.startswith("/later")
        }
    assert_no_problems(list_differences(actual, tree, FIELDS), "differences after replay")
