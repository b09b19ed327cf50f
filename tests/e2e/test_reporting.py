"""`audit`, `explain`, `report` and `findings` on a damaged filesystem whose names are hostile."""

import json
import os
from pathlib import Path

import pytest

from harness import damage, objects
from harness.browser import start_browser
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames
from harness.process import NSREBUILD, run_program
from harness.report import read_csv
from test_snapshots import BACKUP, write_files

page = pytest.fixture(start_browser, name="page")

# Each name, and the text that stands for it.
HOSTILE_NAMES = {
    b"<img src=x onerror=document.title='injected'>": "<img src=x onerror=document.title='injected'>",
    b"<!--<script>": "<!--<script>",
    b'=1+1,"quoted"': '=1+1,"quoted"',
    b"line\nbreak\x1b[2J": "line\\x0abreak\\x1b[2J",
    b"not-utf8-\xff\\": "not-utf8-\\xff\\\\",
    "REPORT_DATA-\u00e9".encode(): "REPORT_DATA-\u00e9",
}


@pytest.fixture
def planned_cluster(cluster):
    """/<i>project has lost its dirfrag, and each hostile name in /shared is claimed by a second inode."""
    with cluster.mount_client() as client:
        for directory in ("/<i>project", "/shared"):
            client.make_directories(directory)
        client.write_file("/<i>project/results", b"data")
        client.write_file("/shared/intact", b"data")
        tree = client.snapshot_tree()
    old_inodes = {}
    for is_replacement in (False, True):
        with cluster.mount_client() as client:
            for name in HOSTILE_NAMES:
                client.write_file(os.fsdecode(b"/shared/" + name), b"new" if is_replacement else b"old")
            old_inodes = old_inodes or {path: entry.inode for path, entry in client.snapshot_tree().items()}
        cluster.flush_journals()
        if is_replacement:
            break
        # Without their dentries the MDS forgets these inodes, and their backtraces keep the names.
        cluster.fail_filesystem()
        hostile_keys = tuple(name + b"_head" for name in HOSTILE_NAMES)
        for key in hostile_keys:
            damage.set_omap_value(cluster, objects.format_object_name(tree["/shared"].inode), key, None)
        cluster.replay_journals()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, tree["/<i>project"].inode)
    cluster.run_nsrebuild("plan")
    cluster.tree = tree
    return cluster


def read_audit_paths(cluster, *arguments):
    records = map(json.loads, cluster.run_nsrebuild("audit", *arguments).stdout.splitlines())
    return {record.get("previous_path", record.get("path")) for record in records}


def test_audit_filters_and_explain(planned_cluster):
    cluster = planned_cluster
    lost_paths = {f"/shared/{text}" for text in HOSTILE_NAMES.values()}
    results_inode = cluster.tree["/<i>project/results"].inode
    assert read_audit_paths(cluster, "--code", "name-collision") == lost_paths
    assert read_audit_paths(cluster, "--path", "/<i>project/") == {"/<i>project", "/<i>project/results"}
    assert read_audit_paths(cluster, "--path", "/<i>proj") == set()
    for inode_text in (hex(results_inode), str(results_inode)):
        assert read_audit_paths(cluster, "--inode", inode_text) == {"/<i>project/results"}
    assert "nsrebuild findings" in cluster.run_nsrebuild("audit", "--code", "typo", expected_code=2).stderr

    for _ in ("before publication", "after publication"):
        (explanation,) = cluster.query_nsrebuild("explain", "/<i>project/./results")
        assert explanation["inode"] == hex(results_inode)
        assert [record["code"] for record in explanation["records"]] == ["dentry-restored", "attributes-lost"]
        assert explanation["records"][0]["winner"]["source"] == "own-backtrace"
        assert "no finding" in cluster.run_nsrebuild("explain", "shared/intact").stdout
        assert "neither" in cluster.run_nsrebuild("explain", "/absent", expected_code=3).stderr
        if cluster.query_nsrebuild("status")["phase"] != "finished":
            cluster.run_nsrebuild("publish", "--yes")
    for record in map(
        json.loads, cluster.run_nsrebuild("audit", "--code=name-collision").stdout.splitlines()
    ):
        text = cluster.run_nsrebuild("explain", record["inode"]).stdout
        assert record["winner_inode"] in text and "highest-version" in text and "\x1b" not in text

    # Only an unfiltered export permits deleting the log.
    cluster.run_nsrebuild("cleanup", expected_code=3)
    cluster.read_audit_log()
    cluster.run_nsrebuild("cleanup")


@pytest.mark.parametrize("is_exported", [False, True], ids=["job", "export"])
def test_report_shows_hostile_names_as_text(planned_cluster, page, tmp_path, is_exported):
    audit_path = tmp_path / "audit.jsonl"
    audit_path.write_text(planned_cluster.run_nsrebuild("audit").stdout)
    options = ("--from-audit", audit_path) if is_exported else ()
    files = planned_cluster.query_nsrebuild("report", "--output", tmp_path / "report.html", *options)
    lost_paths = sorted(f"/shared/{text}" for text in HOSTILE_NAMES.values())
    assert sorted(row["last_known_path"] for row in read_csv(files["csv"])) == lost_paths

    page.open_file(files["html"])
    assert "/<i>project" in page.read_texts("#topic-locked li button")
    page.search_text("name-collision")
    assert sorted(page.read_results()) == lost_paths
    assert page.driver.title == "Recovery of filesystem cephfs"
    assert page.find_elements("img, i") == []
    page.search_text("QUOTED")
    assert list(page.read_results()) == ['/shared/=1+1,"quoted"']
    assert "At or below /<i>project/results: 1 file" in page.search_text("/<i>project/results")
    assert page.find_elements("img, i") == []


def test_report_finds_moved_entries_and_lost_data_and_is_private(cluster, page, tmp_path):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    name = objects.format_object_name(tree["/target/directory/nested"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)
    cluster.run_nsrebuild("plan")
    html_path = tmp_path / "report.html"
    html_path.touch()
    html_path.chmod(0o644)
    files = cluster.query_nsrebuild("report", "--output", html_path)
    assert [Path(path).stat().st_mode & 0o777 for path in files.values()] == [0o600] * 3

    page.open_file(html_path)
    assert page.read_texts("#topic-data li button") == ["/target/directory"]
    page.search_text("/source/file")
    assert "Now at /target/file" in page.read_results()["/source/file"]
    assert "has moved, so look at /target/directory/nested" in page.search_text("/source/directory/nested")
    assert "Part of its data is lost" in page.read_results()["/target/directory/nested"]

    assert "data-missing" in cluster.run_nsrebuild("audit", "--path", "/source/directory").stdout
    text = cluster.run_nsrebuild(
        "audit", "--format", "text", "--path", "/source/file", "--code", "moved"
    ).stdout
    assert text == f"moved {tree['/target/file'].inode:#x} /target/file (was /source/file)\n"


def test_report_search_takes_whole_path_components(cluster, page, tmp_path):
    paths = ("/data/file", "/data2/file", "/other/data/file")
    write_files(cluster, dict.fromkeys(paths, b"data"))
    tree = cluster.snapshot_tree()
    cluster.flush_journals()
    cluster.fail_filesystem()
    for path in paths:
        damage.delete_dirfrags(cluster, tree[os.path.dirname(path)].inode)
    cluster.run_nsrebuild("plan")
    page.open_file(cluster.query_nsrebuild("report", "--output", tmp_path / "report.html")["html"])

    assert "not fully in effect" in page.read_text("#state") and not page.find_elements("#topic-owner")
    for text, expected_paths, expected_message in (
        ("/data", {"/data", "/data/file"}, "1 file or directory gives"),
        ("'/data2/file'", {"/data2/file"}, "1 file or directory gives"),
        ('"/mnt/cephfs/other/data/file"', set(), "mounted at /mnt/cephfs, search for /other/data/file"),
        ("/data/intact", set(), "Nothing is recorded"),
    ):
        assert expected_message in page.search_text(text)
        assert page.read_results().keys() == expected_paths


def test_hard_link_returns_a_file_into_a_quota_without_a_copy(cluster):
    """The runbook advises it, because a client refuses a rename into another quota."""
    write_files(cluster, {"/project/old": b"data"})
    client = cluster.mount_client()
    client.setxattr("/project", "ceph.quota.max_bytes", b"1000000000", 0)
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/project/new", b"content")
    inode = client.get_inode("/project/new")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 0)
    cluster.recover_filesystem()
    (record,) = (record for record in cluster.read_audit_log() if record["code"] == "no-backtrace")

    with cluster.mount_client() as administrator:
        administrator.link(record["path"], "/project/new")
        administrator.unlink(record["path"])

    entry = cluster.snapshot_tree()["/project/new"]
    assert (entry.inode, entry.content, entry.nlink) == (inode, b"content", 1)


def test_explain_accepts_a_path_in_a_snapshot(cluster):
    write_files(cluster, {"/project/file": b"data"})
    with cluster.mount_client() as client:
        client.mkdir(BACKUP, 0o755)
        tree = client.snapshot_tree()
    cluster.flush_journals()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    cluster.run_nsrebuild("plan")

    codes = {
        int(explanation["inode"], 16): {record["code"] for record in explanation["records"]}
        for explanation in cluster.query_nsrebuild("explain", f"{BACKUP}/file")
    }
    assert "attributes-lost" in codes[tree["/project/file"].inode]
    assert "snapshot-incomplete" in codes[tree["/project"].inode]
    assert "has a finding" in cluster.run_nsrebuild("explain", "/.snap/other/absent", expected_code=3).stderr


def test_failed_export_does_not_permit_cleanup(cluster):
    create_lost_renames(cluster, Cluster.fail_filesystem)
    cluster.recover_filesystem()
    cluster.read_audit_log()
    cluster.run_tool("sh", "-c", '"$0" audit --fs cephfs >/dev/full', NSREBUILD, expected_code=1)
    assert "not been exported" in cluster.run_nsrebuild("cleanup", expected_code=3).stderr


def test_documented_findings_are_those_of_the_program():
    document = (Path(__file__).parents[2] / "docs" / "findings.md").read_text()
    assert document.endswith(run_program(NSREBUILD, "findings").stdout)
