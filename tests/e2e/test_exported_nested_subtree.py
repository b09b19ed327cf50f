"""A journal does not cover a subtree that its rank has exported within a larger one, or as a fragment.

The rank that has the directory at the crash loses its journal, so its changes are in doubt.
"""

import pytest

from harness import damage
from harness.process import wait_until


def list_subtree_paths(cluster, rank):
    return [subtree["dir"]["path"] for subtree in cluster.run_mds_command(rank, "get subtrees")]


def start_with_exported_site(start_cluster, is_imported):
    """Rank 1 gets all of /site. With `is_imported`, rank 0 has imported /site/project before that."""
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        for path in ("/site/project", "/site/archive"):
            client.make_directories(path)
            client.write_file(f"{path}/table", b"records")
        if is_imported:
            cluster.pin_directory(client, "/site/project", 1)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        if is_imported:
            # The balancer moves subtrees in the same way.
            cluster.pin_directory(client, "/site/project", 0)
            client.setxattr("/site/project", "ceph.dir.pin", b"-1", 0)
            wait_until(lambda: "/site/project" not in list_subtree_paths(cluster, 0), "the subtrees merge")
        cluster.pin_directory(client, "/site", 1)
    cluster.flush_journals([1])
    return cluster


def recover_without_journal(cluster, rank):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, rank)
    print(cluster.recover_filesystem().stdout)
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])


@pytest.mark.parametrize("is_imported", [True, False], ids=["imported", "control-never-imported"])
def test_stored_hard_link_is_kept(start_cluster, is_imported):
    cluster = start_with_exported_site(start_cluster, is_imported)
    with cluster.mount_client() as client:
        client.link("/site/project/table", "/site/archive/link")
        client.chmod("/site/archive/table", 0o640)
    # Trimming an earlier log segment stores the dirfrag in the same way.
    cluster.run_mds_command(1, "flush_path", path="/site/archive/table")
    recover_without_journal(cluster, 1)
    with cluster.mount_client() as client:
        assert "link" in client.list_directory("/site/archive"), "the live, stored hard link is removed"


@pytest.mark.parametrize("is_trimmed", [False, True], ids=["split-root", "control-new-subtree-map"])
def test_stored_hard_link_into_exported_fragment_is_kept(start_cluster, is_trimmed):
    """Rank 1 splits its subtree root /home, and exports one of the fragments to rank 0."""
    cluster = start_cluster(ranks=2, device_access=True, conf={"mds_export_ephemeral_distributed": "true"})
    names = [f"user{index}" for index in range(16)]
    with cluster.mount_client() as client:
        client.make_directories("/archive")
        client.write_file("/archive/other")
        for name in names:
            client.make_directories(f"/home/{name}")
            client.write_file(f"/home/{name}/table", b"records")
        cluster.pin_directory(client, "/home", 1)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.setxattr("/home", "ceph.dir.pin.distributed", b"1", 0)
        client.setxattr("/home", "ceph.dir.pin", b"-1", 0)
        cluster.wait_until_exported("/home", 0)
        client.walk_tree()
        if is_trimmed:
            cluster.flush_journals([1])
        for name in names:
            client.link(f"/home/{name}/table", f"/archive/{name}")
        client.chmod("/archive/other", 0o640)
    cluster.run_mds_command(0, "flush_path", path="/archive/other")
    recover_without_journal(cluster, 0)
    with cluster.mount_client() as client:
        missing_names = set(names) - set(client.list_directory("/archive"))
    assert not missing_names, "the live, stored hard link is removed"
