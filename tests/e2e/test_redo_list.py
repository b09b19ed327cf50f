"""The directories in which to redo work must include every lost change, from before its time."""

import datetime
import time

import cephfs
import pytest

from harness import damage
from harness.report import read_csv
from harness.tree import is_within


def get_start_time(cluster, path):
    """Returns the start of the work to redo at `path`, or 0 if that is unknown."""
    subtrees = cluster.query_nsrebuild("status")["plan"]["uncertain_subtrees"]
    covering = [subtree for subtree in subtrees if is_within(path, subtree["path"])]
    return max(covering, key=lambda subtree: len(subtree["path"]))["start_time"] or 0


def wait_for_later_second(unix_time):
    time.sleep(max(0, unix_time + 2 - time.time()))


def plan_without_journals(cluster, *ranks):
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for rank in ranks:
        damage.overwrite_journal(cluster, rank, include_header=True)
    cluster.run_nsrebuild("plan")


def test_unpinned_subtree_counts_for_every_damaged_rank(start_cluster):
    cluster = start_cluster(ranks=2, conf={"mds_bal_interval": 0})
    client = cluster.mount_client()
    for directory in ("/seq/old", "/home/old", "/other/old"):
        client.make_directories(directory)
    client.chown("/other", 1002, 1002)
    cluster.pin_directory(client, "/other", 1)
    cluster.run_tool("ceph", "tell", "mds.cephfs:0", "export", "dir", "/seq", 1)  # As the balancer does.
    cluster.wait_until_exported("/seq", 1)
    client.make_directories("/seq/stored")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/seq/result", b"data")
    client.sync_fs()
    change_time = time.time()
    wait_for_later_second(change_time)
    client.make_directories("/home/new")
    client.sync_fs()
    cluster.flush_journals([0])
    plan_without_journals(cluster, 0, 1)

    assert 0 < get_start_time(cluster, "/seq") <= change_time
    (row,) = read_csv(cluster.query_nsrebuild("report", "--output", cluster.directory / "all.html")["csv"])
    assert row["fitting_subtrees"] == "/; /other"
    result = cluster.query_nsrebuild("report", "--split-by=owner", f"--output={cluster.directory}/split/")
    assert [read_csv(report["csv"]) for report in result["reports"] if report.get("uid") == 1002] == [[]]


def start_two_ranks(start_cluster):
    """Rank 1 has /seq except the dirfrag of /seq/archive. /home/link is a second name of /seq/file."""
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    for directory in ("/seq/archive/old", "/home"):
        client.make_directories(directory)
    client.write_file("/seq/file", b"data")
    client.write_file("/home/file", b"data")
    client.link("/seq/file", "/home/link")
    cluster.pin_directory(client, "/seq", 1)
    cluster.pin_directory(client, "/seq/archive", 0)
    client.make_directories("/seq/stored/old")
    client.sync_fs()
    cluster.flush_journals()
    return cluster, client


def test_directory_that_another_rank_has_stored_does_not_date_the_journal(start_cluster):
    cluster, client = start_two_ranks(start_cluster)
    client.chmod("/seq/file", 0o600)
    client.sync_fs()
    change_time = time.time()
    wait_for_later_second(change_time)
    client.make_directories("/seq/run/new")
    client.rename("/seq/run", "/home/run")
    client.sync_fs()
    cluster.flush_journals([0])
    plan_without_journals(cluster, 1)

    assert 0 < get_start_time(cluster, "/seq") <= change_time


def test_explain_goes_by_the_rank_of_the_primary_dentry(start_cluster):
    cluster, _ = start_two_ranks(start_cluster)
    plan_without_journals(cluster, 1)

    for path in ("/home/link", "/seq/archive"):
        assert "may be lost" in cluster.run_nsrebuild("explain", path).stdout
    for path in ("/home/file", "/seq/archive/old"):
        assert "it is intact" in cluster.run_nsrebuild("explain", path).stdout


def set_birth_time(filesystem, path, unix_time):
    """Runs in a client. An SMB server does this, and a client with a wrong clock has the same effect."""
    attributes = {"btime": datetime.datetime.fromtimestamp(unix_time)}
    filesystem.setattrx(path, attributes, cephfs.CEPH_SETATTR_BTIME, 0)


def test_future_birth_time_does_not_date_the_journal(cluster):
    start_time = int(time.time())
    client = cluster.mount_client()
    for directory in ("/present", "/future"):
        client.make_directories(directory)
    client.call_function(set_birth_time, "/future", time.time() + 30 * 86400)
    client.sync_fs()
    cluster.flush_journals()
    change_time = time.time()
    plan_without_journals(cluster, 0)

    assert start_time <= get_start_time(cluster, "/") <= change_time


@pytest.mark.parametrize("outer_mode, expected_path", [(0o750, ""), (0o755, "/institute/lab")])
def test_every_page_has_the_redo_notice_and_only_a_public_path(start_cluster, outer_mode, expected_path):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    client.make_directories("/institute/lab/user")
    client.chown("/institute", 0, 2000)
    client.chmod("/institute", outer_mode)
    client.chmod("/institute/lab", 0o770)
    cluster.pin_directory(client, "/institute/lab", 1)
    client.sync_fs()
    cluster.flush_journals()
    plan_without_journals(cluster, 1)

    result = cluster.query_nsrebuild("report", "--split-by=owner", f"--output={cluster.directory}/split/")
    (report,) = result["reports"]
    rows = read_csv(report["findings_csv"])
    assert [(row["code"], row["path"]) for row in rows] == [("subtree-uncertain", expected_path)]
