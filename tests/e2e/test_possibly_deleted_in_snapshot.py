"""The restriction of a `possibly-deleted` directory does not close it in a snapshot from before its move.

The intact dirfrag of its former parent was stored after the snapshot and the move.
"""

import stat

import pytest

from harness import damage
from harness.objects import read_object

SNAPSHOT_PATH = "/site/.snap/nightly/public/study"


def recover_after_move(start_cluster, is_damaged, has_later_snapshot=False):
    cluster = start_cluster(device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/site/public/study")
        client.make_directories("/site/archive")
        client.write_file("/site/public/study/table", b"records")
        client.write_file("/site/public/other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/site/public/study/readme", b"text")
    with cluster.mount_client() as client:
        client.mkdir("/site/.snap/nightly", 0o755)
    name = damage.list_journal_objects(cluster, 0)[-1]
    offset = len(read_object(cluster.open_pool(cluster.metadata_pool), name))
    with cluster.mount_client() as client:
        client.rename("/site/public/study", "/site/archive/study")
        if has_later_snapshot:
            client.mkdir("/site/.snap/later", 0o755)
        client.chmod("/site/public/other", 0o640)
    # Trimming an earlier log segment stores the dirfrag in the same way.
    cluster.run_mds_command(0, "flush_path", path="/site/public/other")
    if has_later_snapshot:
        # This stores the realm of /site.
        cluster.run_mds_command(0, "flush_path", path="/site")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if is_damaged:
        damage.overwrite_object(cluster, name, offset)
    cluster.recover_filesystem()
    records = [
        (record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()
    ]
    print(records)
    return cluster


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged-tail", "control-intact-journal"])
def test_earlier_snapshot_keeps_the_mode(start_cluster, is_damaged):
    cluster = recover_after_move(start_cluster, is_damaged)
    with cluster.mount_client() as client:
        client.chmod("/site/public/study" if is_damaged else "/site/archive/study", 0o755)
    with cluster.mount_client() as client:
        mode = stat.S_IMODE(client.lstat(SNAPSHOT_PATH).st_mode)
    assert oct(mode) == "0o755", "the snapshot stays closed after the directory's mode is restored"


def test_snapshot_from_after_the_move_is_restricted(start_cluster):
    cluster = recover_after_move(start_cluster, is_damaged=True, has_later_snapshot=True)
    with cluster.mount_client() as client:
        paths = [SNAPSHOT_PATH, "/site/.snap/later/public/study", "/site/public/study"]
        assert [oct(stat.S_IMODE(client.lstat(path).st_mode)) for path in paths] == [
            "0o755",
            "0o700",
            "0o700",
        ]


def test_earlier_snapshot_keeps_the_mode_of_a_hard_linked_file(start_cluster):
    cluster = start_cluster(device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/site/public")
        client.make_directories("/site/archive")
        client.write_file("/site/public/table", b"records")
        client.link("/site/public/table", "/site/link")
        client.write_file("/site/public/other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/site/public/table", b"changed")
    with cluster.mount_client() as client:
        client.mkdir("/site/.snap/nightly", 0o755)
    name = damage.list_journal_objects(cluster, 0)[-1]
    offset = len(read_object(cluster.open_pool(cluster.metadata_pool), name))
    with cluster.mount_client() as client:
        client.rename("/site/public/table", "/site/archive/table")
        client.write_file("/site/archive/table", b"private appendix")
        client.chmod("/site/public/other", 0o640)
    cluster.run_mds_command(0, "flush_path", path="/site/public/other")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_object(cluster, name, offset)

    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        mode = stat.S_IMODE(client.lstat("/site/.snap/nightly/public/table").st_mode)
    assert oct(mode) == "0o644", "the hard-linked file is restricted in the earlier snapshot"
    assert cluster.snapshot_tree("/site/.snap/nightly")["/site/.snap/nightly/link"].content == b"changed"
    assert cluster.snapshot_tree()["/site/public/table"].mode == 0o600
