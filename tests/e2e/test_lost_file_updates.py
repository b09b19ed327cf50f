"""Files whose last change is in a lost journal, a lost object or a lost dentry."""

import itertools
import os

from cases import flush_changes, stop_flushed, stop_unflushed
from cases.data import MIB, create_directory
from harness import damage, objects
from harness.checks import assert_scrub_clean
from harness.losses import read_findings
from harness.times import read_times

OLD_TIME = 1_000_000_000
LAYOUTS = {
    "default": None,
    "small": "stripe_unit=65536 object_size=65536",
    "striped": "stripe_unit=65536 stripe_count=3 object_size=131072",
    "isolated": "pool_namespace=isolated",
}


def read_mtimes(filesystem, paths):
    return {path: read_times(filesystem, path)[1] for path in paths}


def read_stored_mtimes(cluster, paths):
    with cluster.mount_client() as client:
        return client.call_function(read_mtimes, list(paths))


def list_unrepaired_codes(cluster):
    """Returns by path the finding codes whose severity is not `repaired`."""
    codes = {}
    for finding in read_findings(cluster):
        if finding["severity"] != "repaired":
            codes.setdefault(finding.get("path"), set()).add(finding["code"])
    return codes


def list_paths(cluster, code):
    return {record["path"] for record in cluster.read_audit_log() if record["code"] == code}


def test_mtimes_of_open_files_equal_replay_if_written_and_otherwise_the_clients(cluster):
    client = cluster.mount_client()
    histories = {}
    for name, layout in LAYOUTS.items():
        create_directory(client, f"/{name}", layout) if layout else client.make_directories(f"/{name}")
        for history in itertools.product(("new", "empty", "data"), ("none", "truncate", "utime"), (0, 1)):
            path = "/{}/{}-{}-{}".format(name, *history)
            histories[path] = history
            if history[0] != "new":
                client.write_file(path, b"x" * 700 if history[0] == "data" else b"")
    flush_changes(cluster, client)
    descriptors = {
        path: client.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o644) for path in histories
    }
    for path, (_, change, _) in histories.items():
        if change == "truncate":
            client.truncate(path, 0)
        elif change == "utime":
            client.utime(path, (OLD_TIME, OLD_TIME))
    client.sync_fs()
    client_mtimes = client.call_function(read_mtimes, list(histories))
    for path, (_, _, write_count) in histories.items():
        if write_count:
            client.write(descriptors[path], b"written", 0)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.save_checkpoint()
    cluster.replay_journals()
    expected = read_stored_mtimes(cluster, histories)
    # The MDS gives a file without a later write the mtime of its backtrace write, or of an earlier write.
    for path, (_, _, write_count) in histories.items():
        if not write_count:
            expected[path] = client_mtimes[path]
    assert all(expected[path] > OLD_TIME * 10**9 for path, history in histories.items() if history[2])

    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    cluster.recover_filesystem()

    assert read_stored_mtimes(cluster, histories) == expected


def test_closed_files_keep_their_mtimes_after_a_lost_journal(cluster):
    client = cluster.mount_client()
    sizes = {"/closed": 10, "/large": 5 * MIB, "/extracted": 5 * MIB, "/overwritten": 10}
    descriptors = {path: client.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o644) for path in sizes}
    for path, size in sizes.items():
        client.write(descriptors[path], b"x" * size, 0)
    client.utime("/extracted", (OLD_TIME, OLD_TIME))
    flush_changes(cluster, client)  # It stores the dentries with client_ranges, and writes the backtraces.
    flushed = client.call_function(read_mtimes, list(sizes))
    client.write(descriptors["/overwritten"], b"y", 0)
    for descriptor in descriptors.values():
        client.close(descriptor)
    expected = client.call_function(read_mtimes, list(sizes))
    stop_unflushed(cluster, client)
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    actual = read_stored_mtimes(cluster, sizes)
    # libcephfs reads its clock once for the object, and afterwards for the inode.
    assert flushed["/overwritten"] < actual.pop("/overwritten") <= expected.pop("/overwritten")
    assert actual == expected
    assert list_paths(cluster, "open-for-writing") == sizes.keys()
    assert list_paths(cluster, "mtime-uncertain") == expected.keys()
    assert_scrub_clean(cluster)


def test_overwrite_between_an_explicit_mtime_and_an_unlink_is_restored_or_reported(cluster):
    client = cluster.mount_client()
    descriptor = client.open("/file", os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o644)
    client.link("/file", "/link")
    client.write(descriptor, b"old", 0)
    client.utime("/file", (OLD_TIME, OLD_TIME))
    flush_changes(cluster, client)
    client.write(descriptor, b"new", 0)
    client.unlink("/link")  # It raises the ctime, while only the client has the new mtime.
    cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    is_restored = read_stored_mtimes(cluster, ["/file"])["/file"] > OLD_TIME * 10**9
    assert is_restored or list_paths(cluster, "mtime-uncertain") == {"/file"}


def test_first_object_that_the_stock_scan_recreated_is_reported_as_lost(cluster):
    client = cluster.mount_client()
    client.write_file("/lost", b"x" * 5 * MIB)
    client.write_file("/sparse", b"tail", 5 * MIB)
    name = objects.format_object_name(stop_flushed(cluster, client)["/lost"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)
    cluster.run_tool("cephfs-data-scan", "scan_extents", cluster.data_pool)
    assert cluster.open_pool(cluster.data_pool).stat(name)[0] == 0

    cluster.recover_filesystem()

    assert list_unrepaired_codes(cluster) == {"/lost": {"data-missing"}}
    assert cluster.query_nsrebuild("status")["plan"]["losses"]["lost_data"]["bytes"] == 4 * MIB


def test_files_that_may_have_had_inline_data_are_reported(cluster):
    cluster.run_monitor_command(
        "fs set",
        fs_name=cluster.filesystem_name,
        var="inline_data",
        val="true",
        yes_i_really_really_mean_it=True,
    )
    client = cluster.mount_client()
    client.make_directories("/lost")
    client.write_file("/lost/inline", b"inline")
    client.write_file("/lost/large", b"x" * MIB)
    damage.delete_dirfrags(cluster, stop_flushed(cluster, client)["/lost"].inode)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/lost/inline"].size == 0
    assert list_paths(cluster, "data-uncertain") == {"/lost/inline"}
