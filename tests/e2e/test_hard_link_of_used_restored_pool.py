"""A replaced hard link must lose to its successor even if a client has changed its outdated directory."""

import pytest

from harness import damage


@pytest.mark.parametrize("directory", ["/project", "/other"], ids=["same-directory", "control"])
def test_successor_keeps_its_name_after_an_unrelated_change(cluster, directory):
    with cluster.mount_client() as client:
        for path in ("/project", "/other"):
            client.make_directories(path)
            client.symlink("target", f"{path}/lock")
        client.write_file("/original", b"old notes")
        client.link("/original", "/project/notes")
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
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.list_directory("/project")
        client.unlink(f"{directory}/lock")
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert [path for path, entry in tree.items() if entry.content == b"new notes"] == ["/project/notes"]
