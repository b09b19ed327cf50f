"""A replaced hard link must lose to its successor even if an MDS has stored its outdated dirfrag again."""

import pytest

from harness import damage


@pytest.mark.parametrize("history", ["link", "control-file", "control-link-no-mds"])
def test_successor_keeps_its_name(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/original", b"old notes")
        create_name = client.link if "link" in history else client.rename
        create_name("/original", "/project/notes")
    cluster.fail_flushed_filesystem()
    dump_path = cluster.directory / "pool-dump"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", dump_path)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        for index in range(20):
            client.write_file(f"/project/sample-{index}", b"sample")
        client.write_file("/project/temporary", b"new notes")
        client.rename("/project/temporary", "/project/notes")
    cluster.fail_flushed_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", dump_path)
    if "no-mds" not in history:
        cluster.replay_journals()
        with cluster.mount_client() as client:
            client.list_directory("/project")
        cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert [path for path, entry in tree.items() if entry.content == b"new notes"] == ["/project/notes"]
