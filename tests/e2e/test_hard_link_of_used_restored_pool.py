"""A replaced hard link must lose to its successor even if a client has changed its outdated directory."""

import pytest

from test_name_collisions import replace_notes_and_restore_pool


@pytest.mark.parametrize("directory", ["/project", "/other"], ids=["same-directory", "control"])
def test_successor_keeps_its_name_after_an_unrelated_change(cluster, directory):
    with cluster.mount_client() as client:
        for path in ("/project", "/other"):
            client.make_directories(path)
            client.symlink("target", f"{path}/lock")
        client.write_file("/original", b"old notes")
        client.link("/original", "/project/notes")
    replace_notes_and_restore_pool(cluster)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.list_directory("/project")
        client.unlink(f"{directory}/lock")
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert [path for path, entry in tree.items() if entry.content == b"new notes"] == ["/project/notes"]
