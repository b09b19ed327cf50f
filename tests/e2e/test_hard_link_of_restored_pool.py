"""A replaced hard link must lose to its successor even if an MDS has stored its outdated dirfrag again."""

import pytest

from test_name_collisions import replace_notes_and_restore_pool


@pytest.mark.parametrize("history", ["link", "control-file", "control-link-no-mds"])
def test_successor_keeps_its_name(cluster, history):
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/original", b"old notes")
        create_name = client.link if "link" in history else client.rename
        create_name("/original", "/project/notes")
    replace_notes_and_restore_pool(cluster)
    if "no-mds" not in history:
        cluster.replay_journals()
        with cluster.mount_client() as client:
            client.list_directory("/project")
        cluster.fail_flushed_filesystem()

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    assert [path for path, entry in tree.items() if entry.content == b"new notes"] == ["/project/notes"]
