"""Captures a backup and a change log in this build's stored formats, for test_golden_backup.py.

The archive has a `rados export` of each pool in two states of one filesystem:
  damaged   after `backup` and the loss of a dirfrag and the journal
  restored  after `recover` and `restore-attributes`
It also has the backup's `export`, what a client saw before the damage in entries.json, and the output of
`restore-attributes --show-log` in change-log.json.
"""

import json

from harness import damage, golden
from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.restore import create_entries, read_change_log, restore_attributes

ALICE, BOB, GROUP = 1001, 1002, 2001
POOLS = (*golden.FILESYSTEM_POOLS, golden.STATE_POOL, golden.BACKUP_POOL)
ENTRIES = [
    ("/project/", ALICE, GROUP, 0o2750),
    ("/project/file", ALICE, GROUP, 0o640),
    ("/project/\udcff name", BOB, GROUP, 0o600),
    ("/project/results/", BOB, GROUP, 0o3770),
    ("/project/results/file", BOB, BOB, 0o644),
]


def create_tree(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
        client.setxattr("/project/file", ACCESS_ACL, encode_acl(6, 4, 0, (NAMED_USER, 4, BOB)), 0)
        client.setxattr("/project/file", "user.checksum", b"\0\1", 0)
        client.link("/project/results/file", "/project/link")
        client.symlink("results/file", "/project/symlink")
    cluster.flush_journals()
    return cluster.snapshot_tree()


def capture_states(cluster, directory):
    directory.mkdir()
    tree = create_tree(cluster)
    (directory / "entries.json").write_text(json.dumps(golden.describe_entries(tree), indent=1))
    cluster.run_nsrebuild("backup", "--export", directory / "export")
    golden.fail_at_fixed_epoch(cluster)
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    damage.overwrite_journal(cluster, 0)
    golden.export_state(cluster, directory / "damaged", POOLS)
    cluster.recover_filesystem()
    restore_attributes(cluster, "--backup", "latest")
    golden.export_state(cluster, directory / "restored", POOLS)
    (directory / "change-log.json").write_text(json.dumps(read_change_log(cluster), indent=1))


if __name__ == "__main__":
    golden.capture_archive(__doc__, capture_states)
