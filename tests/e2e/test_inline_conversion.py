"""A client moves inline data to object 0 and overwrites it. Only a journal records the conversion."""

import os

import pytest

from harness import damage
from harness.objects import format_object_name, read_object

OLD_CONTENT = b"old contents"


def overwrite_with_concurrent_reader(cluster, client):
    """Without the buffering capability, a client converts the file at its first write."""
    cluster.mount_client().open("/file", os.O_RDONLY)
    client.write_file("/file", b"NEW CONTENTS")


def grow_and_rewrite(cluster, client):
    client.write_file("/file", b"x" * 10_000)
    client.sync_fs()
    client.truncate("/file", 0)
    client.write_file("/file", b"NEW")


@pytest.mark.parametrize("is_journal_lost", [True, False], ids=["journal-lost", "control"])
@pytest.mark.parametrize("change_file", [overwrite_with_concurrent_reader, grow_and_rewrite])
def test_converted_file_has_the_data_of_its_object(cluster, change_file, is_journal_lost):
    cluster.run_monitor_command(
        "fs set", fs_name="cephfs", var="inline_data", val="true", yes_i_really_really_mean_it=True
    )
    with cluster.mount_client() as client:
        client.write_file("/file", OLD_CONTENT)
    cluster.flush_journals()
    client = cluster.mount_client()
    change_file(cluster, client)
    client.sync_fs()
    expected = client.read_file("/file")
    object_name = format_object_name(client.get_inode("/file"))
    assert read_object(cluster.open_pool(cluster.data_pool), object_name) == expected != OLD_CONTENT
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if is_journal_lost:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        assert client.read_file("/file") == expected
