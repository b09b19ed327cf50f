"""Rewritten backtraces with the ancestors from a directory's backtrace, and a very long cycle."""

import struct

from cases import flush_changes, stop_flushed
from harness import damage, objects
from harness.checks import assert_scrub_clean
from harness.decoding import Decoder


def read_ancestors(cluster, pool_name, inode):
    """Returns the name and the version of each entry of the inode's backtrace, nearest first."""
    data = objects.read_backtrace_bytes(cluster.open_pool(pool_name), objects.format_object_name(inode))
    backtrace = Decoder(data).read_envelope()
    backtrace.read_integer(8)
    ancestors = []
    for _ in range(backtrace.read_integer(4)):
        entry = backtrace.read_envelope()
        entry.read_integer(8)
        ancestors.append((entry.read_string(), entry.read_integer(8)))
    return ancestors


def encode_envelope(version, compatible_version, payload):
    return struct.pack("<BBI", version, compatible_version, len(payload)) + payload


def encode_backtrace(inode, parents, pool_id):
    """Entry 0 has the name "f", and the others "d". All have version 1000."""
    entries = b"".join(
        encode_envelope(2, 2, struct.pack("<QIcQ", parent, 1, b"d" if index else b"f", 1000))
        for index, parent in enumerate(parents)
    )
    header = struct.pack("<QI", inode, len(parents))
    return encode_envelope(5, 4, header + entries + struct.pack("<qI", pool_id, 0))


def test_backtraces_with_older_ancestor_versions_pass_a_scrub_and_serve_a_later_recovery(cluster):
    client = cluster.mount_client()
    client.make_directories("/kept/middle/leaf")
    client.make_directories("/source/moved/leaf")
    flush_changes(cluster, client)
    client.rename("/source/moved", "/kept/renamed")
    client.chmod("/kept/middle", 0o750)
    paths = ["/kept/middle/leaf/file", "/kept/renamed/leaf/file"]
    for path in paths:
        client.write_file(path, path.encode())
    tree = stop_flushed(cluster, client)
    mds_ancestors = read_ancestors(cluster, cluster.data_pool, tree[paths[0]].inode)
    for path in paths:
        damage.delete_backtrace(cluster, tree[path].inode)

    cluster.recover_filesystem()

    ancestors = read_ancestors(cluster, cluster.data_pool, tree[paths[0]].inode)
    assert dict(ancestors).keys() == dict(mds_ancestors).keys()
    assert ancestors[2][1] < mds_ancestors[2][1]
    assert_scrub_clean(cluster)

    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.recover_filesystem()

    recovered = cluster.snapshot_tree()
    assert [recovered[path].content for path in paths] == [path.encode() for path in paths]
    assert_scrub_clean(cluster)


def test_cycle_above_the_depth_limit_is_cut(cluster):
    length = 12000
    client = cluster.mount_client()
    client.write_file("/file", b"content")
    inode = stop_flushed(cluster, client)["/file"].inode
    members = range(inode + (1 << 30), inode + (1 << 30) + length)
    pool = cluster.open_pool(cluster.data_pool)
    backtrace = encode_backtrace(inode, [*members, members[0]], pool.get_pool_id())
    pool.set_xattr(objects.format_object_name(inode), "parent", backtrace)

    cluster.recover_filesystem("--keep-offline")

    assert cluster.query_nsrebuild("status")["plan"]["findings"]["cycle"] == length // 2000
    cluster.run_nsrebuild("verify")
