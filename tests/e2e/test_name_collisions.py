"""Two inodes claim one name, and the versions of its dirfrag have restarted or gone back."""

import pytest

from harness import damage
from harness.objects import format_object_name
from test_use_after_stock_repair import lose_dirfrag_and_resume_service


def export_metadata_pool(cluster):
    """Returns the path of the export. The filesystem is in service afterwards."""
    cluster.fail_flushed_filesystem()
    export_path = cluster.directory / "metadata.export"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", export_path)
    cluster.replay_journals()
    return export_path


def restore_metadata_objects(cluster, export_path, object_names):
    damage.delete_objects(cluster, object_names)
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", "--no-overwrite", export_path)


def create_entry(client, entry_type, path, content):
    client.write_file("/original", content)
    (client.link if entry_type == "link" else client.rename)("/original", path)


def replace_notes(cluster):
    """Renames a new file to /project/notes, after raising the version of that dirfrag."""
    with cluster.mount_client() as client:
        for index in range(20):
            client.write_file(f"/project/sample-{index}", b"sample")
        client.write_file("/project/temporary", b"new notes")
        client.rename("/project/temporary", "/project/notes")


def replace_notes_and_restore_pool(cluster):
    """Leaves the filesystem failed, with the metadata pool from before `replace_notes`."""
    export_path = export_metadata_pool(cluster)
    replace_notes(cluster)
    cluster.fail_flushed_filesystem()
    restore_metadata_objects(cluster, export_path, cluster.list_objects(cluster.metadata_pool))


def replace_entry_after_an_export(cluster, entry_type):
    """Returns the path of the export, in which /project/notes has its old contents."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.make_directories("/other")
        client.symlink("target", "/project/lock")
        create_entry(client, entry_type, "/project/notes", b"old notes")
    export_path = export_metadata_pool(cluster)
    replace_notes(cluster)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.symlink("target", "/project/later")
    return export_path


def recover_restored_pool_after_long_use(cluster, entry_type):
    """The version of /project passes the one in the backtrace of the new file."""
    export_path = replace_entry_after_an_export(cluster, entry_type)
    cluster.fail_flushed_filesystem()
    restore_metadata_objects(cluster, export_path, cluster.list_objects(cluster.metadata_pool))
    cluster.replay_journals()
    with cluster.mount_client() as client:
        for index in range(200):
            client.chmod("/other", 0o700 + index % 2)
        client.unlink("/project/lock")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    return cluster.snapshot_tree()


def test_new_file_keeps_its_name_in_the_root(cluster):
    export_path = export_metadata_pool(cluster)
    with cluster.mount_client() as client:
        for index in range(50):
            client.write_file(f"/sample-{index}", b"old sample")
        client.write_file("/notes", b"old notes")
    cluster.fail_flushed_filesystem()
    restore_metadata_objects(cluster, export_path, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("cephfs-table-tool", f"{cluster.filesystem_name}:0", "take_inos", (1 << 40) + 10_000)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/notes", b"new notes")
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/notes"].content == b"new notes"


@pytest.mark.parametrize("entry_type", ["file", "link"])
def test_new_entry_keeps_its_name_with_two_ranks_and_a_lost_journal(start_cluster, entry_type):
    cluster = start_cluster(ranks=2)
    lose_dirfrag_and_resume_service(cluster)
    with cluster.mount_client() as client:
        create_entry(client, entry_type, "/project/notes", b"new notes")
    cluster.fail_flushed_filesystem()
    damage.delete_journal(cluster, 1)
    cluster.recover_filesystem()
    assert cluster.snapshot_tree("/project")["/project/notes"].content == b"new notes"


def test_successor_takes_the_name_from_a_link_in_a_restored_dirfrag(cluster):
    export_path = replace_entry_after_an_export(cluster, "link")
    with cluster.mount_client() as client:
        object_name = format_object_name(client.get_inode("/project"))
    cluster.fail_flushed_filesystem()
    restore_metadata_objects(cluster, export_path, [object_name])
    cluster.recover_filesystem()
    assert cluster.snapshot_tree("/project")["/project/notes"].content == b"new notes"


def test_successor_takes_the_name_from_a_file_in_a_restored_pool(cluster):
    assert recover_restored_pool_after_long_use(cluster, "file")["/project/notes"].content == b"new notes"


def test_both_inodes_stay_reachable_if_a_link_in_a_restored_pool_may_be_the_later(cluster):
    """The evidence is the same if the dirfrag was lost, and the link was created afterwards."""
    tree = recover_restored_pool_after_long_use(cluster, "link")
    (record,) = [record for record in cluster.read_audit_log() if record["code"] == "name-collision"]
    assert record["previous_path"] == "/project/notes"
    assert int(record["winner_inode"], 16) == tree["/project/notes"].inode
    assert (tree["/project/notes"].content, tree[record["path"]].content) == (b"old notes", b"new notes")
