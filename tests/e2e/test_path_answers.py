"""What `explain`, `audit`, the summary and the report say about a path that the operator names."""

import os

import pytest

from harness import damage
from harness.browser import start_browser
from harness.objects import format_object_name
from harness.process import wait_until
from harness.report import read_csv
from harness.restore import create_entries
from test_erasure_coded_full_object import PUNCH_HOLE
from test_snapshot_evidence import has_queued_removal

page = pytest.fixture(start_browser, name="page")


def open_report(cluster, page):
    cluster.run_nsrebuild("report", "--output", cluster.directory / "report.html")
    page.open_file(cluster.directory / "report.html")


def get_plan(cluster):
    return cluster.query_nsrebuild("status")["plan"]


def lose_dirfrag(cluster, path):
    """/env/bin/tool is a second name of /pkgs/tool."""
    with cluster.mount_client() as client:
        directories = [(name, 1001, 1001, 0o755) for name in ("/pkgs/", "/env/", "/env/bin/", "/other/")]
        client.call_function(create_entries, [*directories, ("/pkgs/tool", 1001, 1001, 0o755)])
        client.link("/pkgs/tool", "/env/bin/tool")
        inode = client.get_inode(path)
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.recover_filesystem()


def test_finding_of_a_file_is_found_by_its_second_name(cluster, page):
    lose_dirfrag(cluster, "/pkgs")

    def list_rows(path):
        files = cluster.query_nsrebuild("report", "--path", path, "--output", cluster.directory / "part.html")
        return [(row["code"], row["path"]) for row in read_csv(files["findings_csv"])]

    assert list_rows("/env") == [("attributes-lost", "/env/bin/tool")]
    assert list_rows("/other") == []
    assert "attributes-lost" in cluster.run_nsrebuild("audit", "--path", "/env").stdout
    assert get_plan(cluster)["findings"]["attributes-lost"] == 1
    open_report(cluster, page)
    assert "1 file or directory gives “Permission denied”" in page.search_text("/env/bin/tool")


def test_locked_directory_of_hard_links_is_named(cluster):
    lose_dirfrag(cluster, "/env")

    assert get_plan(cluster)["losses"]["blocked"]["directories"] == [
        {"path": "/env/bin", "count": 1, "bytes": 0}
    ]
    text = cluster.run_nsrebuild("explain", "/env/bin/tool").stdout
    assert "The directory /env/bin has lost its owner" in text and "intact" not in text


def test_losses_of_an_earlier_recovery_are_named(cluster, page):
    lose_dirfrag(cluster, "/pkgs")
    cluster.fail_filesystem()
    cluster.recover_filesystem()

    text = cluster.run_nsrebuild("explain", "/pkgs/tool").stdout
    assert "--job 1" in text and "intact" not in text
    open_report(cluster, page)
    assert "lacks the losses of an earlier recovery (job 1)" in page.read_text("#losses")


def test_report_refuses_misleading_and_destructive_arguments(cluster):
    lose_dirfrag(cluster, "/pkgs")
    export_path, text = cluster.directory / "audit.jsonl", cluster.run_nsrebuild("audit").stdout
    export_path.write_text(text)
    (cluster.directory / "linked-findings.csv").symlink_to(export_path)

    for name in ("audit.jsonl", "linked.html"):
        arguments = ("--from-audit", export_path, "--output", cluster.directory / name)
        assert "is the input" in cluster.run_nsrebuild("report", *arguments, expected_code=2).stderr
    assert export_path.read_text() == text
    (cluster.directory / "empty.jsonl").touch()
    arguments = (
        "--from-audit",
        cluster.directory / "empty.jsonl",
        "--output",
        cluster.directory / "empty.html",
    )
    assert "has no audit record" in cluster.run_nsrebuild("report", *arguments, expected_code=2).stderr
    arguments = ("--path", "/mnt/cephfs/pkgs", "--output", cluster.directory / "report.html")
    assert "/mnt/cephfs/pkgs" in cluster.run_nsrebuild("report", *arguments, expected_code=3).stderr
    assert (
        "/mnt/cephfs/pkgs" in cluster.run_nsrebuild("report", "--from-audit", export_path, *arguments).stderr
    )


@pytest.mark.parametrize("loses_ancestor", [False, True])
def test_explain_gives_the_new_path_below_a_renamed_directory(cluster, loses_ancestor):
    with cluster.mount_client() as client:
        client.make_directories("/projects/cancer/old")
        client.write_file("/projects/cancer/old/file", b"data")
        inode = client.get_inode("/projects")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/projects/cancer/old", "/projects/cancer/new")
    cluster.fail_filesystem()
    if loses_ancestor:
        damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")

    assert "/projects/cancer/new/file" in cluster.run_nsrebuild("explain", "/projects/cancer/old/file").stdout


def test_path_is_accepted_as_it_is_and_as_it_is_printed(cluster, page):
    command_name = "`nsrebuild undo`"
    with cluster.mount_client() as client:
        client.make_directories(f"/data/{command_name}")
        for name in ("run\\1", "latin1-\udce9", f"{command_name}/file"):
            client.write_file(f"/data/{name}", b"data")
        inode = client.get_inode("/data")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)

    assert f"in /data/{command_name} " in cluster.run_nsrebuild("plan").stdout
    for path in ("/data/run\\1", "/data/run\\\\1", "/data/latin1-\udce9", "/data/latin1-\\xe9"):
        assert "attributes-lost" in cluster.run_nsrebuild("explain", path).stdout
        assert "attributes-lost" in cluster.run_nsrebuild("audit", "--path", path).stdout
    open_report(cluster, page)
    for path in ("/data/run\\1", "/data/run\\\\1", "/data/latin1-\\xe9"):
        assert "Permission denied" in page.search_text(path)


def test_counts_omit_the_deleted_entries_of_snapshots(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/work/task")
        client.mkdir("/.snap/daily", 0o755)
        client.rmdir("/work/task")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    assert get_plan(cluster)["directory_count"] == len(["/", "/work"])


def test_inaccessible_root_counts_lost_found_once(cluster):
    with cluster.mount_client() as client:
        client.write_file("/named", b"data")
        client.write_file("/nameless", b"data")
        object_name = format_object_name(client.get_inode("/nameless"))
    cluster.fail_flushed_filesystem()
    cluster.open_pool(cluster.data_pool).rm_xattr(object_name, "parent")
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.run_nsrebuild("plan")

    assert get_plan(cluster)["losses"]["inaccessible"]["count"] == 2


def test_lost_hard_link_is_counted_despite_the_older_fnode_of_a_former_rank(start_cluster):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/work/keep")
        client.write_file("/file", b"data")
        cluster.pin_directory(client, "/work", 1)
        client.make_directories("/work/links")
        cluster.pin_directory(client, "/work", 0)
        client.link("/file", "/work/links/link")
        inode = client.get_inode("/work/links")
    for _ in range(3):
        cluster.flush_journals([0])
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")

    records = cluster.read_audit_log()
    assert [record["path"] for record in records if record["code"] == "entries-missing"] == ["/work/links"]


def test_locked_directory_with_only_nested_hard_links_is_named(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/envs/python/bin")
        client.write_file("/tool", b"data")
        client.link("/tool", "/envs/python/bin/tool")
        inode = client.get_inode("/envs")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    cluster.run_nsrebuild("plan")

    assert [directory["path"] for directory in get_plan(cluster)["losses"]["blocked"]["directories"]] == [
        "/envs/python"
    ]


def test_audit_finds_a_file_by_its_middle_name(cluster):
    with cluster.mount_client() as client:
        client.write_file("/first", b"data")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/first", "/second")
        client.rename("/second", "/third")
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")

    assert "/third" in cluster.run_nsrebuild("audit", "--path", "/first").stdout
    assert (
        "/third" in cluster.run_nsrebuild("audit", "--path", "/second").stdout
    ), "the middle name is not found"
    assert "/third" in cluster.run_nsrebuild("explain", "/second").stdout
    assert "/third" not in cluster.run_nsrebuild("audit", "--path", "/fourth").stdout


def test_hole_that_trimming_leaves_between_two_jobs_is_not_reported(cluster):
    object_size = 4 << 20
    cluster.run_monitor_command("osd set", key="nosnaptrim")
    with cluster.mount_client() as client:
        client.write_file("/file", b"x" * (3 * object_size + 1))
        client.sync_fs()
        client.mkdir("/.snap/daily", 0o755)
        descriptor = client.open("/file", os.O_WRONLY)
        client.fallocate(descriptor, object_size, object_size, PUNCH_HOLE)
        client.close(descriptor)
        client.sync_fs()
        client.rmdir("/.snap/daily")
        name = format_object_name(client.get_inode("/file"), 1)
    cluster.flush_journals()
    wait_until(lambda: has_queued_removal(cluster), "the OSD map lists the removal")
    cluster.fail_flushed_filesystem()
    assert name in cluster.list_objects(cluster.data_pool)
    cluster.run_nsrebuild("plan", "--scan-path=agent")
    assert cluster.run_nsrebuild("audit", "--code", "data-uncertain").stdout == ""
    cluster.run_monitor_command("osd unset", key="nosnaptrim")
    wait_until(lambda: name not in cluster.list_objects(cluster.data_pool), "the whiteout is trimmed")
    cluster.run_nsrebuild("plan", "--restart")

    assert cluster.run_nsrebuild("audit", "--code", "data-uncertain").stdout == "", "a hole is reported"
