"""A journal is complete after a crash has torn an entry, but not after entries were overwritten."""

import pytest

from cases import flush_changes, stop_unflushed
from cases.journals import fill_journal
from harness import damage, objects


def crash_with_tail(cluster, tail):
    """Returns the inode number of /file, which is stored."""
    client = cluster.mount_client()
    client.write_file("/file", b"contents")
    inode = client.get_inode("/file")
    flush_changes(cluster, client)
    pool = cluster.open_pool(cluster.metadata_pool)
    header_name, first_name = damage.list_journal_objects(cluster, 0)
    header, flushed_size = objects.read_object(pool, header_name), pool.stat(first_name)[0]
    fill_journal(client, 250)
    stop_unflushed(cluster, client)
    # The MDS saves write_pos lazily. Without the last object, the journal ends with a full one.
    pool.write_full(header_name, header)
    _, *names, last_name = damage.list_journal_objects(cluster, 0)
    assert names[0] == first_name
    damage.delete_objects(cluster, [last_name])
    if tail != "torn":
        make_bytes = damage.make_garbage if tail == "garbage" else bytes
        for name in names:
            offset = flushed_size if name == first_name else 0
            pool.write(name, make_bytes(pool.stat(name)[0] - offset), offset)
    return inode


@pytest.mark.parametrize(
    "tail, expected_code",
    [("torn", "data-missing"), ("garbage", "deleted"), ("zeros", "deleted")],
)
def test_only_complete_journals_prove_that_an_absent_object_is_lost(cluster, tail, expected_code):
    inode = crash_with_tail(cluster, tail)
    damage.delete_objects(cluster, [f"{inode:x}.00000000"], cluster.data_pool)

    cluster.recover_filesystem()

    codes = {
        record["code"]
        for record in cluster.read_audit_log()
        if "/file" in (record.get("path"), record.get("previous_path"))
    }
    assert codes & {"data-missing", "data-uncertain", "deleted"} == {expected_code}


def test_entry_that_a_crash_has_torn_is_not_reported_as_damage(cluster):
    crash_with_tail(cluster, "torn")
    cluster.recover_filesystem()
    codes = [record["code"] for record in cluster.read_audit_log()]
    assert "journal-torn" in codes and "journal-damaged" not in codes
