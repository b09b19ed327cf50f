"""A group gets no name that was deleted before a directory was shared, whether or not that is stored."""

import os

import pytest

from harness.restore import create_entries
from test_report_privacy import GROUP, PRIVATE_NAME, USER, list_pages_with_name


@pytest.mark.parametrize("is_stored", [False, True])
def test_group_gets_no_name_from_before_a_new_directory_was_shared(cluster, is_stored):
    """In the control, the directory's private mode is in its stored dentry."""
    entries = [
        ("/project/", 0, GROUP, 0o2770),
        ("/project/draft/", USER, GROUP, 0o700),
        (f"/project/draft/{PRIVATE_NAME}", USER, GROUP, 0o644),
    ]
    client = cluster.mount_client()
    client.call_function(create_entries, entries)
    client.sync_fs()
    if is_stored:
        cluster.flush_journals()
    # The open descriptor keeps the MDS from purging the file.
    client.open(f"/project/draft/{PRIVATE_NAME}", os.O_RDONLY)
    client.unlink(f"/project/draft/{PRIVATE_NAME}")
    client.chmod("/project/draft", 0o770)
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    assert list_pages_with_name(cluster, "group") == [], "the group's page has a private name"
