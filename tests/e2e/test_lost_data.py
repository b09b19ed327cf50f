"""Lost data objects, and the holes that resemble them."""

import pytest

from cases import create_files, flush_changes, stop_flushed, stop_unflushed
from cases.data import MIB, add_data_pool, create_directory
from harness import damage, objects
from harness.checks import assert_scrub_clean, assert_usable
from test_runbook import run_section

OBJECT_SIZE = 65536
SMALL_OBJECTS = f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}"


def get_pg(cluster, name):
    return cluster.run_monitor_command("osd map", pool=cluster.data_pool, object=name)["pgid"]


def delete_pg_objects(cluster, pg):
    """Returns the names of the deleted objects."""
    names = [name for name in cluster.list_objects(cluster.data_pool) if get_pg(cluster, name) == pg]
    damage.delete_objects(cluster, names, cluster.data_pool)
    return names


def read_findings(cluster, code):
    return {record["path"]: record for record in cluster.read_audit_log() if record["code"] == code}


@pytest.mark.parametrize("is_journal_lost", [False, True])
def test_files_of_a_lost_pg_are_named(cluster, is_journal_lost):
    client = cluster.mount_client()
    create_files(client, "/small", 40)
    create_directory(client, "/large", SMALL_OBJECTS)
    for index in range(16):
        client.write_file(f"/large/{index}", b"x" * 4 * OBJECT_SIZE)
    tree = stop_flushed(cluster, client)
    names = delete_pg_objects(cluster, get_pg(cluster, objects.format_object_name(tree["/small/f0"].inode)))
    if is_journal_lost:
        damage.delete_journal(cluster, 0)
    lost_bytes, uncertain_paths = {}, set()
    for path, entry in tree.items():
        lost_count = sum(objects.parse_inode(name) == entry.inode for name in names)
        if objects.format_object_name(entry.inode) in names:
            lost_bytes[path] = min(entry.size, lost_count * OBJECT_SIZE)
        elif lost_count:
            uncertain_paths.add(path)
    assert len(lost_bytes) > 1 and uncertain_paths
    # After a journal loss, an absent object 0 may be a hole of a file whose backtrace was not written yet.
    missing_bytes = {} if is_journal_lost else lost_bytes
    uncertain_paths |= lost_bytes.keys() - missing_bytes.keys()

    cluster.recover_filesystem()

    missing = read_findings(cluster, "data-missing")
    assert {path: record["lost_bytes"] for path, record in missing.items()} == missing_bytes
    uncertain = read_findings(cluster, "data-uncertain")
    assert uncertain.keys() == uncertain_paths
    for path, byte_count in lost_bytes.items():
        detail = (missing | uncertain)[path]["detail"]
        assert detail.startswith(f"{byte_count} bytes")
        assert ("seems to have lost objects" in detail) == is_journal_lost
    listing = run_section(cluster, "After a lost data PG").stdout
    assert len(listing.splitlines()) == len(missing_bytes) + len(uncertain_paths)
    assert_scrub_clean(cluster)

    # A later recovery names the files that nobody has restored since.
    with cluster.mount_client() as client:
        client.write_file("/small/f0", tree["/small/f0"].content)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    assert read_findings(cluster, "data-missing").keys() == missing_bytes.keys() - {"/small/f0"}
    assert read_findings(cluster, "data-uncertain").keys() == uncertain_paths - {"/small/f0"}
    assert_usable(cluster)


def test_empty_pg_reveals_lost_later_objects(cluster):
    client = cluster.mount_client()
    create_directory(client, "/large", SMALL_OBJECTS)
    client.write_file("/large/file", b"x" * 128 * OBJECT_SIZE)
    inode = stop_flushed(cluster, client)["/large/file"].inode
    pgs = [get_pg(cluster, objects.format_object_name(inode, index)) for index in range(16)]
    names = delete_pg_objects(cluster, next(pg for pg in pgs if pg != pgs[0]))

    cluster.recover_filesystem()

    detail = read_findings(cluster, "data-uncertain")["/large/file"]["detail"]
    assert detail.startswith(f"{len(names) * OBJECT_SIZE} bytes")


def test_lost_objects_of_a_second_pool_are_named(cluster):
    add_data_pool(cluster, "second")
    client = cluster.mount_client()
    create_directory(client, "/bulk", "pool=second")
    client.write_file("/bulk/file", b"second pool data")
    stop_flushed(cluster, client)
    damage.delete_objects(cluster, cluster.list_objects("second"), "second")
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    assert read_findings(cluster, "data-missing")["/bulk/file"]["lost_bytes"] == 16


def test_holes_are_not_reported_as_lost(cluster):
    client = cluster.mount_client()
    for name in ("flushed", "journaled"):
        flush_changes(cluster, client)
        client.write_file(f"/{name}-extended")
        client.truncate(f"/{name}-extended", 100 * MIB)
        client.write_file(f"/{name}-sparse", b"head")
        client.write_file(f"/{name}-sparse", b"tail", 60 * MIB)
    stop_unflushed(cluster, client)

    cluster.recover_filesystem()

    assert [
        (record["code"], record["path"])
        for record in cluster.read_audit_log()
        if record["code"].startswith("data-")
    ] == [("data-uncertain", "/journaled-extended")]
