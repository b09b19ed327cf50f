"""Damage to dirfrags."""

from cases import Expectation, create_files, flush_changes, register_case, stop_flushed
from harness import damage, objects
from harness.process import wait_until

NO_MERGING = {"mds_bal_merge_size": 0}
LEAVES = [0x02000000 + (index << 22) for index in range(4)]


def split_directory(cluster, path):
    """Returns when the four leaves are stored. `dirfrag ls` lists them before the MDS has written them."""
    previous_names = set(objects.list_dirfrags(cluster))
    cluster.run_mds_command(0, "dirfrag split", path=path, frag="0/0", bits=2)

    def list_stored_leaves():
        new_names = set(objects.list_dirfrags(cluster)) - previous_names
        return {int(name.partition(".")[2], 16) for name in new_names}

    wait_until(lambda: list_stored_leaves().issuperset(LEAVES), f"the leaves of {path} are stored")


def copy_object(cluster, source, destination):
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "cp", source, destination)


def build_split_directory(cluster):
    """Returns the tree, and the object names of the leaves of /parent/split."""
    client = cluster.mount_client()
    create_files(client, "/parent/split", 60)
    flush_changes(cluster, client)
    inode = client.get_inode("/parent/split")
    copy_object(cluster, objects.format_object_name(inode), "unsplit-copy")
    split_directory(cluster, "/parent/split")
    return stop_flushed(cluster, client), [objects.format_object_name(inode, leaf) for leaf in LEAVES]


def list_paths(cluster, leaf, directory="/parent/split"):
    keys = objects.read_omap(cluster.open_pool(cluster.metadata_pool), leaf)
    return tuple(f"{directory}/{key.removesuffix('_head')}" for key in keys)


@register_case(conf=NO_MERGING)
def one_fragment_of_many_lost(cluster):
    tree, leaves = build_split_directory(cluster)
    paths = list_paths(cluster, leaves[1])
    damage.delete_objects(cluster, [leaves[1]])
    return Expectation(tree, {"fragment-missing", "dentry-restored"}, paths)


@register_case(conf=NO_MERGING)
def fragment_and_fragtree_lost(cluster):
    tree, leaves = build_split_directory(cluster)
    kept_path = list_paths(cluster, leaves[0])[0]
    damage.delete_objects(cluster, [leaves[1]])
    damage.delete_dirfrags(cluster, tree["/parent"].inode)

    def check_surviving_leaf(client):
        assert client.lstat(kept_path).st_mode & 0o777 == 0o640

    return Expectation(
        tree, {"fragment-missing", "attributes-lost"}, ("/parent/split",), check_further=check_surviving_leaf
    )


@register_case(conf=NO_MERGING)
def interrupted_split(cluster):
    tree, leaves = build_split_directory(cluster)
    copy_object(cluster, "unsplit-copy", objects.format_object_name(tree["/parent/split"].inode))
    damage.delete_objects(cluster, leaves[2:])
    return Expectation(tree, {"fragment-leftover", "duplicate-primary", "dentry-misplaced"})


@register_case(conf=NO_MERGING)
def interrupted_merge(cluster):
    client = cluster.mount_client()
    create_files(client, "/merged", 60)
    split_directory(cluster, "/merged")
    flush_changes(cluster, client)
    leaves = [objects.format_object_name(client.get_inode("/merged"), leaf) for leaf in LEAVES[:2]]
    for leaf in leaves:
        copy_object(cluster, leaf, f"copy-{leaf}")
    cluster.run_mds_command(0, "dirfrag merge", path="/merged", frag="0/0")
    wait_until(lambda: len(cluster.run_mds_command(0, "dirfrag ls", path="/merged")) == 1, "the merge ends")
    tree = stop_flushed(cluster, client)
    for leaf in leaves:
        copy_object(cluster, f"copy-{leaf}", leaf)
    return Expectation(tree, {"fragment-leftover", "duplicate-primary"})


@register_case(conf=NO_MERGING)
def names_in_the_wrong_fragment_and_in_two(cluster):
    tree, leaves = build_split_directory(cluster)
    moved, copied, *_ = objects.read_omap(cluster.open_pool(cluster.metadata_pool), leaves[0]).items()
    for key, value in (moved, copied):
        damage.set_omap_value(cluster, leaves[3], key, value)
    damage.set_omap_value(cluster, leaves[0], moved[0], None)
    return Expectation(tree, {"dentry-misplaced", "duplicate-primary"})


@register_case()
def corrupt_fnode_and_values(cluster):
    client = cluster.mount_client()
    create_files(client, "/directory", 10)
    create_files(client, "/directory/child", 2)
    tree = stop_flushed(cluster, client)
    damage.corrupt_fnode(cluster, tree["/directory"].inode)
    for name in ("f3", "child"):
        damage.corrupt_dentry(cluster, tree["/directory"].inode, name)
    return Expectation(tree, {"fnode-corrupt", "dentry-corrupt"}, ("/directory/f3", "/directory/child"))


@register_case()
def empty_directories(cluster):
    client = cluster.mount_client()
    for path in ("/dirfrag-lost", "/parent/dentry-lost"):
        client.make_directories(path)
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/dirfrag-lost"].inode, tree["/parent"].inode)
    return Expectation(tree, {"fragment-missing"}, ("/parent/dentry-lost",))


@register_case(conf=NO_MERGING)
def fragmented_root(cluster):
    client = cluster.mount_client()
    for index in range(30):
        create_files(client, f"/d{index}", 1)
    split_directory(cluster, "/")
    tree = stop_flushed(cluster, client)
    leaf = objects.format_object_name(1, LEAVES[2])
    paths = list_paths(cluster, leaf, "")
    damage.delete_objects(cluster, [leaf])
    return Expectation(tree, {"fragtree-changed", "dentry-restored"}, paths)
