"""A directory with lost attributes keeps the layout of its `layout` xattr if that layout never changed."""

import pytest

from harness import damage


def move_directory_in(client):
    client.make_directories("/public/incoming")
    client.write_file("/public/incoming/reads", b"reads")
    client.rename("/public/incoming", "/projects/cohort/incoming")


def move_file_in_and_append(client):
    client.write_file("/public/log", b"first\n")
    client.sync_fs()
    client.rename("/public/log", "/projects/cohort/log")
    client.write_file("/projects/cohort/log", b"second\n", 6)


def set_layout_of_one_file(client):
    client.write_file("/projects/cohort/shared")
    client.setxattr("/projects/cohort/shared", "ceph.file.layout.pool_namespace", b"public", 0)
    client.write_file("/projects/cohort/shared", b"reads")


def create_ordinary_file(client):
    client.write_file("/projects/cohort/last", b"reads")


@pytest.mark.parametrize(
    "add_newest_file",
    [move_directory_in, move_file_in_and_append, set_layout_of_one_file, create_ordinary_file],
    ids=["moved-directory", "moved-file", "file-layout", "control"],
)
def test_one_file_does_not_replace_the_directory_layout(cluster, add_newest_file):
    with cluster.mount_client() as client:
        for path, namespace in [("/projects/cohort", b"restricted"), ("/public", b"public")]:
            client.make_directories(path)
            client.setxattr(path, "ceph.dir.layout.pool_namespace", namespace, 0)
        client.sync_fs()
        cluster.flush_journals()
        for index in range(20):
            client.write_file(f"/projects/cohort/sample{index}", b"reads")
        add_newest_file(client)
        parent_inode = client.get_inode("/projects")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, parent_inode)
    cluster.recover_filesystem()
    findings = [record for record in cluster.read_audit_log() if record["code"] == "layout-inferred"]
    with cluster.mount_client() as client:
        client.write_file("/projects/cohort/new", b"reads")
        namespace = client.getxattr("/projects/cohort/new", "ceph.file.layout.pool_namespace")
    assert namespace == b"restricted", findings
