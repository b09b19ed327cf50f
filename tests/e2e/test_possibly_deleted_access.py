"""An inode that an intact, later dirfrag proves to have left a public directory gives no access there.

It was moved to a private directory, and the rename was in a lost part of a journal.
"""

import pytest

from harness import damage
from harness.objects import read_object

OWNER = (1001, 2001)
READER_CONF = {"client_permissions": "true", "client_mount_uid": "1002", "client_mount_gid": "2002"}


def create_directories(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/site/public")
        client.write_file("/site/public/other")
        client.mkdir("/site/private", 0o700)
        client.chown("/site/private", *OWNER)
    cluster.flush_journals()


def create_file(client):
    client.write_file("/site/public/table", b"template")
    client.chown("/site/public/table", *OWNER)


def move_and_append(cluster):
    with cluster.mount_client() as client:
        client.rename("/site/public/table", "/site/private/table")
        client.write_file("/site/private/table", b" and private records", len(b"template"))
        client.chmod("/site/public/other", 0o640)
    # Trimming an earlier log segment stores the dirfrag in the same way.
    cluster.run_mds_command(0, "flush_path", path="/site/public/other")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


def assert_no_exposure(cluster):
    cluster.recover_filesystem()
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])
    with cluster.mount_client(READER_CONF) as reader:
        try:
            content = reader.read_file("/site/public/table")
        except (FileNotFoundError, PermissionError):
            return
    pytest.fail(f"another user reads {content} at a name that the stored dirfrag had removed")


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged-tail", "control-intact-journal"])
def test_file_from_salvaged_entry_gives_no_access(start_cluster, is_damaged):
    cluster = start_cluster(device_access=True)
    create_directories(cluster)
    with cluster.mount_client() as client:
        create_file(client)
    name = damage.list_journal_objects(cluster, 0)[-1]
    offset = len(read_object(cluster.open_pool(cluster.metadata_pool), name))
    move_and_append(cluster)
    if is_damaged:
        damage.overwrite_object(cluster, name, offset)
    assert_no_exposure(cluster)


@pytest.mark.parametrize("is_outdated", [True, False], ids=["outdated-journal", "control-trimmed-journal"])
def test_file_from_other_rank_gives_no_access(start_cluster, is_outdated):
    cluster = start_cluster(ranks=2, device_access=True)
    create_directories(cluster)
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/site", 1)
        create_file(client)
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/site", 0)
    cluster.flush_journals([0] if is_outdated else [0, 1])
    move_and_append(cluster)
    damage.delete_journal(cluster, 0)
    assert_no_exposure(cluster)
