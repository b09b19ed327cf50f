"""A deep scrub hides that an MDS wrote the backtrace of a file that has left its pool's directory."""

import pytest

from harness import damage
from harness.findings import list_path_findings
from harness.objects import format_object_name
from harness.tree import find_paths
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object
from test_secondary_pool_claims import create_tree


def recover_renamed_file(start_cluster, is_scrubbed, is_written_by_client=False):
    """Returns the cluster, and the recovered path of the file that was renamed to /results/output."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    create_tree(cluster, uses_secondary_pool=True)
    cluster.fail_flushed_filesystem()
    backup_path = cluster.directory / "metadata.export"
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "export", backup_path)
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/bulk/output", b"x", 1)  # A partial write clears the data digest.
        client.rename("/bulk/output", "/results/output")
        expected = client.snapshot_tree()["/results/output"]
    cluster.fail_flushed_filesystem()
    if is_written_by_client:
        pool, name = cluster.open_pool("bulk"), format_object_name(expected.inode)
        pool.set_xattr(name, "parent", pool.get_xattr(name, "parent"))
    if is_scrubbed:
        deep_scrub_object(cluster, "bulk", format_object_name(expected.inode))
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_tool("rados", "--pool", cluster.metadata_pool, "import", backup_path)

    cluster.recover_filesystem()

    tree = cluster.snapshot_tree()
    (path,) = find_paths(tree, expected.inode)
    assert (tree[path].content, tree[path].mode) == (b"oxtput", expected.mode)
    return cluster, path


@pytest.mark.parametrize("is_scrubbed", [True, False], ids=["scrubbed", "control"])
def test_rename_after_a_metadata_backup_is_restored_or_reported(start_cluster, is_scrubbed):
    cluster, path = recover_renamed_file(start_cluster, is_scrubbed)
    if is_scrubbed:
        # A client of the pool could have written that backtrace.
        assert path.startswith("/lost+found/backtrace-untrusted/")
        assert list_path_findings(cluster, path)["backtrace-untrusted"]["previous_path"] == "/results/output"
    else:
        assert path == "/results/output"


def test_backtrace_of_a_client_puts_no_file_into_another_directory(start_cluster):
    """A client of the pool writes the bytes that the MDS wrote above, and the scrub hides that."""
    cluster, path = recover_renamed_file(start_cluster, is_scrubbed=True, is_written_by_client=True)
    assert path.startswith("/lost+found/backtrace-untrusted/")
    assert "/results/output" not in cluster.snapshot_tree()
