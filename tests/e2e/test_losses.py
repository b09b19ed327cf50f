"""What the summary says is lost, and what is inferred for directories that lose their attributes."""

import stat

import pytest

from harness import damage, process
from harness.checks import assert_scrub_clean

ALICE, BOB, GROUP = 1001, 1002, 2000


def add_directory(client, path, uid, mode, file_owners=()):
    client.make_directories(path)
    client.chown(path, uid, GROUP)
    client.chmod(path, mode)
    for index, file_owner in enumerate(file_owners):
        client.write_file(f"{path}/f{index}", b"0123456789")
        client.chown(f"{path}/f{index}", file_owner, GROUP)


def lose_dirfrags(cluster, client, *paths):
    inodes = [client.get_inode(path) for path in paths]
    client.unmount()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *inodes)
    damage.delete_journal(cluster, 0)


def lose_homes_and_projects(cluster):
    client = cluster.mount_client()
    add_directory(client, "/home/alice", ALICE, 0o700, [ALICE] * 30)
    add_directory(client, "/projects/genomes", ALICE, 0o2770, [ALICE] * 20)
    add_directory(client, "/projects/genomes/runs", ALICE, 0o755, [BOB])
    lose_dirfrags(cluster, client, "/home", "/projects")


def list_losses(cluster, kind):
    loss = cluster.query_nsrebuild("status")["plan"]["losses"][kind]
    return {directory["path"]: (directory["count"], directory["bytes"]) for directory in loss["directories"]}


def test_summary_counts_the_files_that_become_inaccessible(cluster):
    lose_homes_and_projects(cluster)
    text = cluster.run_nsrebuild("plan").stdout
    assert "51 files become inaccessible to their owners" in text and " 2 attributes-lost" in text
    assert "lost for 2 inodes (attributes-lost). A directory also blocks the files below it." in text
    assert list_losses(cluster, "inaccessible") == {"/home/alice": (30, 300), "/projects/genomes": (21, 210)}


def test_inferred_owners_expose_no_file_to_another_user(cluster):
    lose_homes_and_projects(cluster)
    cluster.recover_filesystem("--infer-owners")
    with cluster.mount_client() as client:
        statuses = [client.stat(path) for path in ("/home/alice", "/projects/genomes")]
    assert [(status.st_uid, stat.S_IMODE(status.st_mode)) for status in statuses] == [
        (ALICE, 0o700),
        (0, 0o700),
    ]
    assert list_losses(cluster, "inaccessible") == {"/projects/genomes": (21, 210)}
    assert_scrub_clean(cluster)


def test_missing_entries_are_counted_in_their_directory(cluster):
    client = cluster.mount_client()
    add_directory(client, "/intact", ALICE, 0o755, [ALICE] * 10)
    add_directory(client, "/damaged", ALICE, 0o755, [ALICE] * 3)
    for index in range(10):
        client.link(f"/intact/f{index}", f"/damaged/link{index}")
    removed_inode = client.get_inode("/damaged/f0")
    lose_dirfrags(cluster, client, "/damaged")
    damage.delete_objects(cluster, [f"{removed_inode:x}.00000000"], cluster.data_pool)
    assert "11 entries are missing without a trace" in cluster.run_nsrebuild("plan").stdout
    assert list_losses(cluster, "missing") == {"/damaged": (11, 10)}
    (record,) = [record for record in cluster.read_audit_log() if record["code"] == "entries-missing"]
    assert record["path"] == "/damaged" and record["detail"].startswith("11 entries missing")


def test_new_files_stay_in_the_rados_namespace_of_a_rebuilt_directory(cluster):
    client = cluster.mount_client()
    client.make_directories("/volumes/tenant/data")
    client.sync_fs()
    cluster.flush_journals()  # The directory's backtrace is then stored without the layout.
    client.setxattr("/volumes/tenant", "ceph.dir.layout.pool_namespace", b"isolated", 0)
    client.write_file("/volumes/tenant/data/old", b"old")
    lose_dirfrags(cluster, client, "/volumes")
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.write_file("/volumes/tenant/new", b"new")
        assert client.getxattr("/volumes/tenant/new", "ceph.file.layout.pool_namespace") == b"isolated"
        assert client.read_file("/volumes/tenant/data/old") == b"old"
    assert "layout-inferred" in {record["code"] for record in cluster.read_audit_log()}
    assert_scrub_clean(cluster)


@pytest.mark.skipif(
    process.get_ceph_major_version() < 18, reason="the client of Ceph 16 stores no fscrypt context"
)
def test_file_without_its_fscrypt_context_counts_as_lost_data(cluster):
    client = cluster.mount_client()
    add_directory(client, "/encrypted", ALICE, 0o700)
    client.setxattr("/encrypted", "ceph.fscrypt.auth", b"context", 0)
    client.write_file("/encrypted/file", b"ciphertext")
    lose_dirfrags(cluster, client, "/encrypted")
    assert "1 file has lost data" in cluster.run_nsrebuild("plan").stdout
    assert list_losses(cluster, "lost_data") == {"/encrypted": (1, 10)}
