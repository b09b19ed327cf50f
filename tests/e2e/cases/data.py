"""File sizes, layouts and pools."""

import dataclasses

from cases import Expectation, flush_changes, register_case, stop_flushed, stop_unflushed, take_entries
from harness import damage, objects

MIB = 1 << 20


def add_data_pool(cluster, name, *creation_arguments):
    cluster.run_tool("ceph", "osd", "pool", "create", name, "4", "4", *creation_arguments)
    if creation_arguments:
        cluster.run_monitor_command("osd pool set", pool=name, var="allow_ec_overwrites", val="true")
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool=name)


def create_directory(client, path, layout):
    client.make_directories(path)
    client.setxattr(path, "ceph.dir.layout", layout.encode(), 0)


def check_appends(cluster, paths):
    """Returns a check that appended bytes are stored. Its own client would read them from its cache."""

    def append_and_read(client):
        for path in paths:
            content = client.read_file(path)
            client.write_file(path, b"appended", len(content))
            client.sync_fs()
            with cluster.mount_client() as reader:
                assert reader.read_file(path) == content + b"appended"
            client.truncate(path, len(content))

    return append_and_read


@register_case()
def sparse_striped_and_truncated_files(cluster):
    client = cluster.mount_client()
    create_directory(client, "/lost", "stripe_unit=65536 stripe_count=3 object_size=262144")
    client.write_file("/lost/striped", bytes(range(251)) * 4000)
    client.make_directories("/plain")
    client.write_file("/plain/sparse", b"after a hole", offset=21 * MIB)
    for size in (5 * MIB, 100):
        client.write_file("/plain/truncated", b"t" * 9 * MIB)
        client.sync_fs()
        client.truncate("/plain/truncated", size)
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/lost"].inode, tree["/plain"].inode)
    return Expectation(
        tree,
        {"attributes-lost"},
        ("/lost", "/plain"),
        check_further=check_appends(cluster, ["/plain/truncated", "/lost/striped"]),
    )


@register_case()
def inline_data(cluster):
    cluster.run_tool("ceph", "fs", "set", "cephfs", "inline_data", "true", "--yes-i-really-really-mean-it")
    client = cluster.mount_client()
    client.make_directories("/directory")
    client.write_file("/directory/flushed", b"inline")
    flush_changes(cluster, client)
    client.write_file("/directory/journaled", b"also inline")
    client.rename("/directory/flushed", "/renamed")
    tree = stop_unflushed(cluster, client)
    assert (
        cluster.open_pool(cluster.data_pool).stat(objects.format_object_name(tree["/renamed"].inode))[0] == 0
    )
    return Expectation(tree, {"moved", "dentry-restored"})


@register_case(osds=3)
def several_pools_and_a_stale_first_pool_backtrace(cluster):
    cluster.run_tool(
        "ceph", "osd", "erasure-code-profile", "set", "small", "k=2", "m=1", "crush-failure-domain=osd"
    )
    add_data_pool(cluster, "replicated")
    add_data_pool(cluster, "erasure", "erasure", "small")
    client = cluster.mount_client()
    for pool in ("replicated", "erasure"):
        create_directory(client, f"/{pool}", f"pool={pool}")
        client.write_file(f"/{pool}/old-name", pool.encode() * MIB)
        flush_changes(cluster, client)
        client.rename(f"/{pool}/old-name", f"/{pool}/new-name")
    tree = stop_flushed(cluster, client)
    damage.delete_dirfrags(cluster, tree["/replicated"].inode, tree["/erasure"].inode)
    return Expectation(
        tree,
        {"dentry-restored"},
        ("/replicated", "/erasure"),
        check_further=check_appends(cluster, ["/erasure/new-name"]),
    )


@register_case()
def rados_namespaces(cluster):
    client = cluster.mount_client()
    create_directory(client, "/tenant", "pool_namespace=tenant")
    client.write_file("/tenant/flushed", b"n" * 5 * MIB)
    flush_changes(cluster, client)
    client.write_file("/tenant/unflushed", b"no backtrace")
    tree = stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, tree["/tenant"].inode)
    return Expectation(tree, {"no-backtrace"}, ("/tenant",), take_entries(tree, "/tenant/unflushed"))


@register_case()
def data_without_a_usable_backtrace(cluster):
    client = cluster.mount_client()
    client.make_directories("/lost")
    client.write_file("/lost/no-object-0", b"tail", offset=5 * MIB)
    for name in ("no-backtrace", "corrupt-backtrace"):
        client.write_file(f"/lost/{name}", name.encode())
    tree = stop_flushed(cluster, client)
    lost = take_entries(tree, "/lost/no-object-0", "/lost/no-backtrace", "/lost/corrupt-backtrace")
    damage.delete_dirfrags(cluster, tree["/lost"].inode)
    damage.delete_objects(
        cluster, [objects.format_object_name(lost["/lost/no-object-0"].inode)], cluster.data_pool
    )
    damage.delete_backtrace(cluster, lost["/lost/no-backtrace"].inode)
    damage.corrupt_backtrace(cluster, lost["/lost/corrupt-backtrace"].inode)
    return Expectation(tree, {"no-backtrace", "backtrace-corrupt"}, lost_found=lost)


@register_case()
def appends_and_truncations_in_a_lost_journal(cluster):
    client = cluster.mount_client()
    paths = ["/appended", "/shortened", "/rewritten"]
    for path in paths:
        client.write_file(path, b"original")
    flush_changes(cluster, client)
    client.write_file("/appended", b"a" * 5 * MIB, offset=8)
    client.truncate("/shortened", 3)
    client.truncate("/rewritten", 0)
    client.write_file("/rewritten", b"same len")
    tree = stop_unflushed(cluster, client)
    damage.overwrite_journal(cluster, 0)
    return Expectation(tree, {"size-grown", "truncate-sequence"}, check_further=check_appends(cluster, paths))


def interrupt_truncations(cluster, client, paths, size):
    """Stops the filesystem while it truncates `paths`, which are in the pool `stalled`, to `size`."""
    flush_changes(cluster, client)
    # With no OSD for the pool, the MDS journals a truncation and cannot trim the objects.
    cluster.run_tool("ceph", "osd", "crush", "add-bucket", "nowhere", "root")
    cluster.run_tool("ceph", "osd", "crush", "rule", "create-replicated", "nowhere", "nowhere", "osd")
    cluster.run_monitor_command("osd pool set", pool="stalled", var="crush_rule", val="nowhere")
    epoch = cluster.run_monitor_command("osd dump")["epoch"]
    for rank in range(cluster.rank_count):
        cluster.run_mds_command(rank, "osdmap barrier", target_epoch=epoch)
    for path in paths:
        client.truncate(path, size)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_monitor_command("osd pool set", pool="stalled", var="crush_rule", val="replicated_rule")


def assert_truncated_bytes_are_gone(cluster, client, path):
    """Grows the file and truncates it again, which exposes bytes that only its truncate_size hid."""
    content = client.read_file(path)
    for size in (7 * MIB, 5 * MIB):
        client.truncate(path, size)
    with cluster.mount_client() as reader:
        assert reader.read_file(path).rstrip(b"\0")[:100] == content
    client.truncate(path, len(content))


@register_case(ranks=2)
def truncation_in_progress(cluster):
    add_data_pool(cluster, "stalled")
    client = cluster.mount_client()
    create_directory(client, "/directory", "pool=stalled")
    client.make_directories("/directory/pinned/nested")
    cluster.pin_directory(client, "/directory/pinned", 1)
    paths = ["/directory/appended", "/directory/regrown", "/directory/pinned/nested/regrown"]
    old_content = b"0123456789" * 600_000
    for path in (*paths, "/expected"):
        client.write_file(path, old_content)
    client.truncate("/expected", 4)
    client.sync_fs()
    tree = client.snapshot_tree()
    for path in paths:
        tree[path] = dataclasses.replace(tree["/expected"], inode=tree[path].inode)
    client.mkdir("/directory/pinned/.snap/before", 0o755)
    interrupt_truncations(cluster, client, paths, 4)

    def check_files(client):
        check_appends(cluster, paths[:1])(client)
        for path in paths:
            assert_truncated_bytes_are_gone(cluster, client, path)
        assert client.read_file("/directory/pinned/.snap/before/nested/regrown") == old_content
        client.rmdir("/directory/pinned/.snap/before")

    return Expectation(tree, {"truncate-interrupted"}, check_further=check_files)
