"""The page of one recovery never reassures without proof, and its counts agree with its lists."""

import collections
import re

import pytest

from harness import damage
from harness.browser import start_browser
from harness.process import wait_until
from harness.report import read_csv
from harness.restore import create_entries

page = pytest.fixture(start_browser, name="page")

USER, COLLEAGUE, GROUP = 1001, 1002, 2001
LOCKED_COUNT = 12
ENTRIES = [
    ("/project/", 0, GROUP, 0o2770),
    *(
        (f"/project/{name}/", USER, GROUP, 0o750)
        for name in ("mine", "mine/run", "mine/run/data", "mine/old")
    ),
    *((f"/project/mine/run/data/file{index}", USER, GROUP, 0o640) for index in range(LOCKED_COUNT)),
    *((f"/project/mine/{name}", USER, GROUP, 0o640) for name in ("run/log", "old/result", "deleted")),
    ("/project/mine/task/", USER, GROUP, 0o750),
    ("/project/mine/task/renamed", USER, GROUP, 0o640),
    ("/project/theirs/", COLLEAGUE, GROUP, 0o700),
    ("/project/theirs/file", COLLEAGUE, GROUP, 0o600),
]


def recover_site(cluster):
    """Returns the inode of the snapshot's directory."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
        client.mkdir("/project/.snap/daily", 0o755)
        inodes = [client.get_inode(path) for path in ("/project", "/project/mine/run", "/project/theirs")]
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.rename("/project/mine/old", "/project/mine/new")
        client.rename("/project/mine/task/renamed", "/project/mine/result")
        client.rmdir("/project/mine/task")
        client.unlink("/project/mine/deleted")
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, *inodes[1:])
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("report", "--output", cluster.directory / "whole.html")
    cluster.run_nsrebuild("report", "--split-by=owner", "--output", cluster.directory / "owners.html")
    return inodes[0]


def search_without_green(page, text):
    answer = page.search_text(text)
    assert page.find_elements("#answer p[style*='--fine']") == [], answer
    return answer


def test_page_answers_for_each_form_of_a_path(cluster, page):
    project_inode = recover_site(cluster)
    page.open_file(cluster.directory / "whole.html")

    for path in ("/project/mine/.snap/daily/run", f"/project/mine/.snap/_daily_{project_inode}/run"):
        assert "The snapshot /project/.snap/daily is incomplete" in search_without_green(page, path)
    assert "incomplete" not in page.search_text("/project/mine/.snap/other/run")
    for path in ("/project/mine/new/../run/log", "/Project/Mine/Run/Log"):
        assert "Permission denied" in search_without_green(page, path)
    for path in ("/mnt/cephfs/project/mine/run/log", "/mine/run/log"):
        assert "cannot tell" in search_without_green(page, path)
    answer = page.search_text("/project/mine/run/data/file0")
    assert re.match(f"The directory /project/mine/run/data gives .* probably .*uid {USER}", answer)
    for text in ("old/result", "/project/mine/old/*"):
        assert "look at /project/mine/new/" in page.search_text(text)
    page.driver.get("about:blank")
    page.driver.back()
    wait_until(lambda: "look at" in page.read_text("#answer p"), "the page has restored the answer")

    for stem in (f"owners-user-{USER}", "owners-everyone"):
        page.open_file(cluster.directory / f"{stem}.html")
        assert "This page cannot tell whether" in search_without_green(page, "/project/theirs/file")
    assert "Nothing that this page covers" not in page.read_text("#losses")


def test_page_has_one_row_per_file_and_the_counts_of_the_summary(cluster, page):
    recover_site(cluster)
    page.open_file(cluster.directory / "whole.html")

    page.search_text("/project/mine/task/renamed")
    (text,) = page.read_texts("#results .description")
    assert "renamed" in text and "deleted" not in text
    blocked = cluster.query_nsrebuild("status")["plan"]["losses"]["blocked"]
    assert blocked["count"] == LOCKED_COUNT + len(["run/log", "theirs/file"])
    assert f"at least {blocked['count']} files are locked" in page.read_text("#blocking")
    assert page.read_texts("#blocking li") == [f"{LOCKED_COUNT}/project/mine/run/data"]

    page.search_text("/project")
    page.click_button("Save all")
    csv_path = page.download_directory / "search-results.csv"
    wait_until(lambda: csv_path.exists() and csv_path.stat().st_size > 0, "the browser has saved the results")
    rows = read_csv(csv_path)
    assert max(collections.Counter(row["last_known_path"] for row in rows).values()) == 1
    deleted_paths = {
        row["last_known_path"] for row in rows if {"deleted", "removed"} & set(row["topics"].split())
    }
    assert deleted_paths == {"/project/mine/deleted", "/project/mine/task"}

    page.driver.execute_script(
        "for (const section of document.querySelectorAll('details')) section.open = true"
    )
    items = page.find_elements("details[id^=topic-] > ul > li:has(.number)")
    assert items
    for item in items:
        count, button = item.find_elements("css selector", ".number, button")
        button.click()
        assert f" of {count.text}, " in page.read_text("#result-count")
