"""`audit`, `explain`, `report` and `findings` on a damaged filesystem whose names are hostile."""

import csv
import json
import os
import shutil
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import damage, objects
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames
from harness.process import NSREBUILD, run_program
from test_snapshots import BACKUP, write_files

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


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        "headless",
        "disable-gpu",
        "disable-quic",
        "no-first-run",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        f"user-data-dir={tmp_path / 'profile'}",
    ):
        options.add_argument(f"--{argument}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield driver


def read_column(browser, table_id, column):
    cells = browser.find_elements(By.CSS_SELECTOR, f"#{table_id} td:nth-child({column})")
    return [cell.get_attribute("textContent") for cell in cells]


def test_report_shows_hostile_names_as_text(planned_cluster, browser, tmp_path):
    files = planned_cluster.query_nsrebuild("report", "--output", tmp_path / "report.html")
    lost_paths = sorted(f"/shared/{text}" for text in HOSTILE_NAMES.values())
    with open(files["csv"], newline="") as csv_file:
        assert sorted(row["last_known_path"] for row in csv.DictReader(csv_file)) == lost_paths

    browser.get(Path(files["html"]).as_uri())
    assert browser.get_log("browser") == []
    assert browser.title == "Recovery of filesystem cephfs"
    assert browser.find_elements(By.CSS_SELECTOR, "img, i") == []
    assert sorted(read_column(browser, "lost-found", 1)) == lost_paths
    assert {"<i>project", "shared"} <= set(read_column(browser, "projects", 1))
    browser.find_element(By.ID, "lost-found-search").send_keys("QUOTED")
    assert read_column(browser, "lost-found", 1) == ['/shared/=1+1,"quoted"']
    # A path also matches the entries above it.
    browser.find_element(By.ID, "lost-attributes-search").send_keys("/<i>project/results/below")
    assert read_column(browser, "lost-attributes", 1) == ["/<i>project/results"]

    *counts, total = (int(text.replace(",", "")) for text in read_column(browser, "objects", 2))
    pools = (planned_cluster.metadata_pool, planned_cluster.data_pool)
    assert (
        sum(counts)
        == total
        == sum(len(objects.read_object_versions(planned_cluster, pool)) for pool in pools)
    )
    assert read_column(browser, "timeline", 1)[:3] == ["fence", "scan", "resolve"]


def test_report_finds_moved_entries_and_lost_data_and_is_private(cluster, browser, tmp_path):
    tree = create_lost_renames(cluster, Cluster.fail_filesystem)
    name = objects.format_object_name(tree["/target/directory/nested"].inode)
    damage.delete_objects(cluster, [name], cluster.data_pool)
    cluster.run_nsrebuild("plan")
    html_path = tmp_path / "report.html"
    html_path.touch()
    html_path.chmod(0o644)
    files = cluster.query_nsrebuild("report", "--output", html_path)
    assert [Path(path).stat().st_mode & 0o777 for path in files.values()] == [0o600, 0o600]

    browser.get(html_path.as_uri())
    assert browser.get_log("browser") == []
    assert read_column(browser, "lost-data", 1) == ["/target/directory/nested"]
    for path, expected in (
        ("/source/file", "/target/file"),
        ("/source/directory/nested", "/target/directory"),
    ):
        search = browser.find_element(By.ID, "moved-search")
        search.clear()
        search.send_keys(path)
        assert read_column(browser, "moved", 2) == [expected]

    assert "data-missing" in cluster.run_nsrebuild("audit", "--path", "/source/directory").stdout
    text = cluster.run_nsrebuild(
        "audit", "--format", "text", "--path", "/source/file", "--code", "moved"
    ).stdout
    assert text == f"moved {tree['/target/file'].inode:#x} /target/file (was /source/file)\n"


def test_report_search_accepts_pasted_paths(cluster, browser, tmp_path):
    paths = ("/data/file", "/data2/file", "/other/data/file")
    write_files(cluster, dict.fromkeys(paths, b"data"))
    tree = cluster.snapshot_tree()
    cluster.flush_journals()
    cluster.fail_filesystem()
    for path in paths:
        damage.delete_dirfrags(cluster, tree[os.path.dirname(path)].inode)
    cluster.run_nsrebuild("plan")
    files = cluster.query_nsrebuild("report", "--output", tmp_path / "report.html")

    browser.get(Path(files["html"]).as_uri())
    assert "applied none" in browser.find_element(By.ID, "inferred-owners").text
    for text, expected_paths, expected_message in (
        ("/data", ["/data/file"], "1 of 1 matches"),
        ("'/data2/file'", ["/data2/file"], "1 of 1 matches"),
        ('"/mnt/cephfs/other/data/file"', ["/other/data/file"], "mounted at /mnt/cephfs"),
        ("/data/intact", [], "No entry of this list matches"),
    ):
        search = browser.find_element(By.ID, "lost-attributes-search")
        search.clear()
        search.send_keys(text)
        assert read_column(browser, "lost-attributes", 1) == expected_paths
        assert expected_message in browser.find_element(By.ID, "lost-attributes-count").text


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
