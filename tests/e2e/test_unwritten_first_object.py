"""Sparse files whose dentries are stored before their backtraces, and whose journal is then lost."""

import re

import pytest

from cases import stop_unflushed
from cases.fragments import NO_MERGING, split_directory
from harness import damage, objects

FILE_COUNT = 40  # Several for each PG.


def assert_holes_are_uncertain(cluster):
    """The loss of the files' first objects would leave the same evidence."""
    paths = {f"/images/{index}" for index in range(FILE_COUNT)}
    tree = cluster.snapshot_tree("/images")
    sizes = {path: entry.size for path, entry in tree.items() if not entry.is_directory}
    assert sizes == dict.fromkeys(paths, 1 << 20)
    records = cluster.read_audit_log()
    findings = {(record["path"], record["code"]) for record in records if record["code"].startswith("data-")}
    assert findings == {(path, "data-uncertain") for path in paths}


@pytest.mark.parametrize("is_journal_lost", [True, False], ids=["lost-journal", "control"])
def test_leading_hole_is_not_missing_data(start_cluster, is_journal_lost):
    cluster = start_cluster(conf=NO_MERGING)
    with cluster.mount_client() as client:
        client.make_directories("/images")
        cluster.flush_journals()
        for index in range(FILE_COUNT):
            client.write_file(f"/images/{index}")
            client.truncate(f"/images/{index}", 1 << 20)
    split_directory(cluster, "/images")  # This stores the dentries.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    assert list(cluster.open_pool(cluster.data_pool).list_objects()) == []
    if is_journal_lost:
        damage.delete_journal(cluster, 0)
    cluster.recover_filesystem()
    assert_holes_are_uncertain(cluster)


def test_verdict_names_the_doubt_about_an_absent_object_of_a_new_file(cluster):
    """Neither file has an object, and the journal has the same size and no backtrace write for both."""
    client = cluster.mount_client()
    client.write_file("/hole")
    client.truncate("/hole", 4)
    client.write_file("/lost", b"data")
    tree = stop_unflushed(cluster, client)
    damage.delete_objects(cluster, [objects.format_object_name(tree["/lost"].inode)], cluster.data_pool)
    assert list(cluster.open_pool(cluster.data_pool).list_objects()) == []

    verdict = cluster.run_nsrebuild("plan").stdout.split("\n")[0]

    assert re.search("doubt.* 2 files .*zeros", verdict), verdict
    records = cluster.read_audit_log()
    findings = {(record["path"], record["code"]) for record in records if record["code"].startswith("data-")}
    assert findings == {("/hole", "data-uncertain"), ("/lost", "data-uncertain")}
