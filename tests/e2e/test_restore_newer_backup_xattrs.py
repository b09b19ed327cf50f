"""A newer backup takes precedence over an older one, also across commands."""

import pytest

from harness.restore import create_entries, lose_dirfrags, restore_attributes

ALICE, GROUP = 1001, 2001
PATH = "/home/alice"
OLD_XATTRS = {"ceph.quota.max_bytes": b"1048576", "user.state": b"draft"}
NEW_XATTRS = {"ceph.quota.max_bytes": b"1073741824", "user.state": b"final"}


@pytest.mark.parametrize("applies_older", [False, True], ids=["control", "older_first"])
def test_newer_backup_replaces_the_xattrs_of_an_older_one(cluster, applies_older):
    entries = [("/home/", 0, 0, 0o755), (f"{PATH}/", ALICE, GROUP, 0o700), (f"{PATH}/f", ALICE, GROUP, 0o644)]
    backup_ids = []
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        for xattrs in (OLD_XATTRS, NEW_XATTRS):
            for name, value in xattrs.items():
                client.setxattr(PATH, name, value, 0)
            client.sync_fs()
            cluster.flush_journals()
            backup_ids.append(cluster.query_nsrebuild("backup")["id"])
    lose_dirfrags(cluster, ["/home"])
    if applies_older:
        restore_attributes(cluster, "--backup", backup_ids[0])
    result = restore_attributes(cluster, "--backup", "latest")
    with cluster.mount_client() as client:
        xattrs = {name: client.getxattr(PATH, name) for name in NEW_XATTRS}
    assert xattrs == NEW_XATTRS, f"the older backup's xattrs stay, with the result {result}"
