"""The job that replaces a stale one keeps its options, and reports what it has left in the tree."""

import pytest

from harness import damage, faults, objects

OWNER_UID = 1001


@pytest.fixture
def tree(cluster):
    """The tree before the damage. /home/named loses its dentry, and /home/unnamed also its backtrace."""
    with cluster.mount_client() as client:
        client.make_directories("/home")
        client.chmod("/home", 0o700)
        for path in ("/home/named", "/home/unnamed", "/other"):
            client.write_file(path, b"data")
        for path in ("/home", "/home/named", "/home/unnamed"):
            client.chown(path, OWNER_UID, OWNER_UID)
        expected = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, expected["/home"].inode)
    damage.delete_backtrace(cluster, expected["/home/unnamed"].inode)
    return expected


def write_as_unfenced_client(cluster, tree):
    cluster.open_pool(cluster.data_pool).write(objects.format_object_name(tree["/other"].inode), b"late")


@pytest.mark.parametrize("is_stale", [True, False], ids=["stale", "control"])
def test_report_lists_the_lost_and_found_entries_of_a_kept_repair(cluster, tree, is_stale):
    cluster.recover_filesystem("--keep-offline")
    if is_stale:
        write_as_unfenced_client(cluster, tree)
    cluster.recover_filesystem()
    (path,) = (
        path for path, entry in cluster.snapshot_tree().items() if entry.inode == tree["/home/unnamed"].inode
    )
    assert path.startswith("/lost+found/")
    cluster.run_nsrebuild("report", "--output", cluster.directory / "report.html")
    assert path in (cluster.directory / "report-lost-found.csv").read_text()
    assert "/home/named" in (cluster.directory / "report.html").read_text()


@pytest.mark.parametrize("is_stale", [True, False], ids=["stale", "control"])
def test_recover_keeps_the_options_of_the_reviewed_plan(cluster, tree, is_stale):
    """A refusal that names the option is accepted too."""
    cluster.run_nsrebuild("plan", "--infer-owners")
    if is_stale:
        write_as_unfenced_client(cluster, tree)
    result = cluster.recover_filesystem("--ambiguous-clients=ignore", expected_code=None)
    if result.returncode == faults.EXIT_REFUSED:
        assert "--infer-owners" in result.stderr
    else:
        assert cluster.snapshot_tree()["/home/named"].uid == OWNER_UID


@pytest.mark.parametrize("reason", ["restart", "new-incident"])
def test_options_of_a_plan_do_not_outlive_it(cluster, tree, reason):
    cluster.run_nsrebuild("plan", "--infer-owners")
    if reason == "restart":
        write_as_unfenced_client(cluster, tree)
        cluster.recover_filesystem("--restart")
    else:
        cluster.replay_journals()
        cluster.fail_filesystem()
        cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/home/named"].uid == 0
