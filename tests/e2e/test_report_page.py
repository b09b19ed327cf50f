"""The report of one recovery of a small site, as its users read it. All tests share that recovery."""

import collections
import fcntl
import json
import os
import re
import time
import types

import pytest

from harness import damage, objects
from harness.browser import start_browser
from harness.process import NSREBUILD, run_program, wait_until
from harness.report import read_csv
from harness.tree import is_within

page = pytest.fixture(start_browser, name="page")

ALICE, BOB, SEQUENCER = 1003, 1004, 900
CANCER, POPGEN = 2001, 2002
LINK_COUNT, SAMPLE_COUNT = 32, 520
MARKER_PATH = "/seq/runs/run0/marker"  # An empty file, whose deletion is in the lost journal.
# Each directory has the owner and the group of its parent, unless it is listed with others.
DIRECTORIES = {
    "/": (0, 0, 0o755),
    "/projects": (0, 0, 0o755),
    "/projects/cancer": (0, CANCER, 0o2770),
    "/projects/cancer/alice": (ALICE, CANCER, 0o2775),
    "/projects/cancer/bob": (BOB, CANCER, 0o700),
    "/projects/popgen": (0, POPGEN, 0o2770),
    "/home": (0, 0, 0o755),
    "/home/alice": (ALICE, CANCER, 0o700),
    "/home/bob": (BOB, CANCER, 0o700),
    "/scratch": (0, 0, 0o755),
    "/scratch/bob": (BOB, CANCER, 0o750),
    "/seq": (SEQUENCER, SEQUENCER, 0o755),
}
FILES = (
    *(f"/projects/cancer/alice/packages/module{index}.py" for index in range(LINK_COUNT)),
    *(f"/projects/popgen/gvcf/sample{index}.vcf" for index in range(SAMPLE_COUNT)),
    "/projects/cancer/alice/environment/activate",
    "/projects/cancer/alice/work/0a/reads.bam",
    "/projects/cancer/alice/work/0b/partial.txt",
    "/projects/cancer/alice/old/result",
    "/projects/cancer/alice/draft.txt",
    "/projects/cancer/bob/BOB-PRIVATE-directory/BOB-PRIVATE-file",
    "/home/alice/ALICE-PRIVATE-directory/ALICE-PRIVATE-file",
    "/home/alice/ALICE-PRIVATE-gift",
    "/home/alice/intact",
    "/home/bob/intact",
    "/scratch/bob/task/out.vcf",
    "/seq/runs/run0/reads",
)
LOST_DIRECTORIES = (
    "/projects/cancer/alice/environment",
    "/projects/cancer/alice/work/0a",
    "/projects/cancer/bob/BOB-PRIVATE-directory",
    "/projects/popgen/gvcf",
    "/home/alice/ALICE-PRIVATE-directory",
)


def create_site(client):
    for path in FILES:
        client.make_directories(os.path.dirname(path), 0o775)
        client.write_file(path, b"data")
    client.write_file(MARKER_PATH)
    for index in range(LINK_COUNT):
        client.link(FILES[index], f"/projects/cancer/alice/environment/link{index}.py")
    for path, _ in list(client.walk_tree()):
        nearest = max((root for root in DIRECTORIES if is_within(path, root)), key=len)
        client.chown(path, *DIRECTORIES[nearest][:2])
    for path, (_, _, mode) in DIRECTORIES.items():
        client.chmod(path, mode)


def run_last_jobs(client):
    client.make_directories("/seq/runs/run1")
    client.write_file("/seq/runs/run1/reads", b"nameless")
    client.rename("/projects/cancer/alice/draft.txt", "/projects/cancer/alice/paper.txt")
    client.rename("/home/alice/ALICE-PRIVATE-gift", "/home/bob/BOB-PRIVATE-present")
    client.remove_tree("/projects/cancer/alice/old")
    client.open("/scratch/bob/task/out.vcf", os.O_RDONLY)  # An open file is not purged.
    client.remove_tree("/scratch/bob/task")
    descriptor = client.open("/projects/cancer/alice/work/0b/partial.txt", os.O_WRONLY)
    client.write(descriptor, b"more", 4)
    client.sync_fs()


def recover_site(cluster, directory):
    """Loses the journal of rank 1, which has /seq, and five dirfrags. Returns what the tests compare with."""
    start_time = int(time.time())
    with cluster.mount_client() as client:
        client.make_directories("/seq/runs")
        cluster.pin_directory(client, "/seq", 1)
        create_site(client)
        client.mkdir("/projects/.snap/daily", 0o755)
        lost_inodes = [client.get_inode(path) for path in LOST_DIRECTORIES]
    cluster.fail_flushed_filesystem()
    cluster.replay_journals()
    client = cluster.mount_client()
    # A second after its start, rank 1 returns a subtree with no cached entry to rank 0.
    client.list_directory("/seq")
    cluster.wait_until_exported("/seq", 1)
    marker_object = objects.format_object_name(client.get_inode(MARKER_PATH))
    client.unlink(MARKER_PATH)
    client.sync_fs()
    wait_until(lambda: marker_object not in cluster.list_objects(cluster.data_pool), "the marker is purged")
    run_last_jobs(client)
    nameless_inode, address = client.get_inode("/seq/runs/run1/reads"), client.address
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.overwrite_journal(cluster, 1)
    damage.delete_dirfrags(cluster, *lost_inodes)
    # The listing includes the whiteout of the snapshot's removed file, if the MDS has already purged it.
    object_count = sum(len(cluster.list_objects(pool)) for pool in (cluster.metadata_pool, cluster.data_pool))
    summary = cluster.recover_filesystem("--infer-owners").stdout
    for name, options in {
        "whole": (),
        "project": ("--path", "/projects/cancer/alice/"),
        "sequencer": ("--path", "/seq"),
        "owners": ("--split-by", "owner"),
        "groups": ("--split-by", "group"),
    }.items():
        cluster.run_nsrebuild("report", "--output", directory / f"{name}.html", *options)
    explanations = {
        target: cluster.run_nsrebuild("explain", target, expected_code=None)
        for target in (
            "/home/bob/intact",
            "/seq/runs/run0/reads",
            "/seq/runs/run1",
            "/home/absent",
            "0x10000ffffff",
            "/projects/cancer/alice/old/result",
            hex(nameless_inode),
        )
    }
    facts = {
        "start_time": start_time,
        "summary": summary,
        "counts": cluster.query_nsrebuild("status")["plan"]["findings"],
        "explanations": {
            target: [result.returncode, result.stdout + result.stderr]
            for target, result in explanations.items()
        },
        "nameless_inode": nameless_inode,
        "client_address": address,
        "object_count": object_count,
        "data_pool": cluster.data_pool,
    }
    (directory / "audit.jsonl").write_text(cluster.run_nsrebuild("audit").stdout)
    cluster.run_nsrebuild("cleanup")
    return facts


@pytest.fixture
def site(start_cluster, tmp_path_factory, worker_id):
    """The first worker that needs the site recovers it, and the others wait."""
    base_directory = tmp_path_factory.getbasetemp()
    directory = (base_directory if worker_id == "master" else base_directory.parent) / "report-site"
    directory.mkdir(exist_ok=True)
    with open(directory / "facts.json", "a+") as facts_file:
        fcntl.flock(facts_file, fcntl.LOCK_EX)
        if os.fstat(facts_file.fileno()).st_size == 0:
            json.dump(recover_site(start_cluster(ranks=2), directory), facts_file)
        facts_file.seek(0)
        return types.SimpleNamespace(directory=directory, **json.load(facts_file))


@pytest.fixture
def whole_page(site, page):
    page.open_file(site.directory / "whole.html")
    return page


def read_sources(site, stem):
    return "".join(
        (site.directory / f"{stem}{suffix}").read_text()
        for suffix in (".html", "-findings.csv", "-lost-found.csv")
    )


def test_directory_with_missing_entries_is_found_with_their_count(whole_page):
    assert f"{LINK_COUNT} entries are missing for good" in whole_page.search_text(
        "/projects/cancer/alice/environment"
    )
    assert f"{LINK_COUNT} entries missing" in whole_page.search_text(
        "/projects/cancer/alice/environment/link0.py"
    )
    assert "/projects/cancer/alice/environment" in whole_page.read_text("#losses #topic-missing")


def test_one_search_finds_every_finding_and_answers_for_an_untouched_path(whole_page, site):
    assert "1 file has lost another name" in whole_page.search_text(
        "/projects/cancer/alice/packages/module7.py"
    )
    assert "Nothing is recorded" not in whole_page.search_text(MARKER_PATH)
    assert "It may have been deleted or replaced" in whole_page.read_results()[MARKER_PATH]
    assert "possibly-deleted" in whole_page.read_text("#results .codes")
    assert "1 snapshot is incomplete" in whole_page.search_text("/projects/.snap/daily")
    assert "snapshot /projects/.snap/daily is incomplete" in whole_page.search_text(
        "/projects/.snap/daily/popgen"
    )
    assert (
        "Nothing is recorded at or below /home/bob/intact. This page cannot tell"
        in whole_page.search_text("/home/bob/intact")
    )
    answer = whole_page.search_text("/seq/runs/run1/reads")
    assert "may be lost below /seq" in answer and "may survive without its name in lost+found" in answer
    for code in site.counts:
        whole_page.search_text(code)
        assert code in whole_page.read_text("#results .codes")


def test_file_of_a_deleted_directory_is_found_by_its_real_path(whole_page, site):
    whole_page.search_text("/scratch/bob/task/out.vcf")
    text = whole_page.read_results()["/scratch/bob/task/out.vcf"]
    assert "had been deleted" in text and "Now at /lost+found/deleted/" in text and "last changed" in text
    rows = read_csv(site.directory / "whole-lost-found.csv")
    assert "/scratch/bob/task/out.vcf" in [row["last_known_path"] for row in rows]
    assert "~mds" not in read_sources(site, "whole")


def test_moved_file_is_found_by_its_old_name_and_a_deleted_directory_is_not_moved(whole_page):
    whole_page.search_text("draft.txt")
    assert (
        "Now at /projects/cancer/alice/paper.txt"
        in whole_page.read_results()["/projects/cancer/alice/draft.txt"]
    )
    whole_page.search_text("moved")
    assert whole_page.read_results().keys() == {
        "/projects/cancer/alice/draft.txt",
        "/home/alice/ALICE-PRIVATE-gift",
    }
    whole_page.search_text("/projects/cancer/alice/old")
    assert "had been deleted" in whole_page.read_results()["/projects/cancer/alice/old"]


def test_work_to_redo_comes_first_with_directories_and_a_time(whole_page, site):
    assert whole_page.find_elements("#losses > *")[0].get_attribute("id") == "topic-redo"
    text = whole_page.find_elements("#topic-redo")[0].text
    start_text = re.search(
        r"Changes from (.{19}) UTC until the failure \(last activity: .{19} UTC\):\n/seq$", text
    )[1]
    assert start_text >= time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(site.start_time))
    assert f"since {start_text} UTC: /seq\n" in site.summary
    assert "/projects/cancer/alice/work/0b" in whole_page.read_texts("#topic-open li button")


def test_search_results_are_neither_cut_nor_limited_to_the_screen(whole_page):
    whole_page.search_text("/projects/popgen/gvcf/sample")
    assert f"Showing 20 of {SAMPLE_COUNT}" in whole_page.read_text("#result-count")
    for _ in range(3):
        whole_page.click_button("Show more")
    expected_paths = {path for path in FILES if path.startswith("/projects/popgen/")}
    assert whole_page.read_results().keys() == expected_paths
    whole_page.click_button("Save all")
    csv_path = whole_page.download_directory / "search-results.csv"
    wait_until(lambda: csv_path.exists() and csv_path.stat().st_size > 0, "the browser has saved the results")
    assert {row["last_known_path"] for row in read_csv(csv_path)} == expected_paths
    assert "/projects/popgen/gvcf" in whole_page.read_texts("#topic-locked li button")


def test_page_fits_a_phone(whole_page):
    driver = whole_page.driver
    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    assert driver.execute_script("return document.documentElement.scrollHeight") < 3 * metrics["height"]
    driver.execute_script("for (const section of document.querySelectorAll('details')) section.open = true")
    whole_page.search_text("/")
    assert driver.execute_script("return document.documentElement.scrollWidth") == metrics["width"]
    assert whole_page.find_elements("#results li")[0].size["width"] > 0.9 * metrics["width"]
    assert whole_page.find_elements("body [title]") == []


def test_search_accepts_what_users_type(whole_page):
    reads = "/projects/cancer/alice/work/0a/reads.bam"
    for text in (
        "*.bam",
        "./work/0a/re",
        "/Projects/Cancer/alice/work/0a/",
        f"'{reads}'",
        "/projects/*/work/*.bam",
    ):
        whole_page.search_text(text)
        assert reads in whole_page.read_results(), text
        assert all("/work/0a" in path for path in whole_page.read_results()), text
    assert f"{SAMPLE_COUNT} files and directories give" in whole_page.search_text("/projects/pop")
    assert "Nothing is recorded" in whole_page.search_text("/home/alice/scratch/")
    assert whole_page.read_results() == {}
    assert "If it is mounted at /mnt/cephfs" in whole_page.search_text(f"/mnt/cephfs{reads}")
    whole_page.click_button(reads)
    assert list(whole_page.read_results()) == [reads]


def test_closed_entries_are_told_from_those_with_an_owner(whole_page):
    whole_page.search_text("ALICE-PRIVATE-file")
    (text,) = whole_page.read_results().values()
    assert f"uid {ALICE}" in text and "It now belongs to" in text and "Permission denied" not in text
    whole_page.search_text("reads.bam")
    (text,) = whole_page.read_results().values()
    assert "Permission denied" in text and "It probably belongs to" in text and "0600" not in text


def test_nameless_file_has_its_hints(whole_page, site):
    assert (
        "1 file without a name in lost+found may be from here, which is only a guess"
        in whole_page.search_text("/seq")
    )
    (text,) = (text for path, text in whole_page.read_results().items() if path.startswith("/lost+found/"))
    assert re.search(r"8 bytes, last changed .{19} UTC\. Probably from below /seq\.", text)
    assert f"Pool {site.data_pool}, rank 1" in text
    assert not re.search("dentry|backtrace|dirfrag|inode", whole_page.read_text("#losses, .description"))
    (row,) = (
        row for row in read_csv(site.directory / "whole-lost-found.csv") if row["reason"] == "no-backtrace"
    )
    assert (row["inode"], row["size"], row["rank"]) == (hex(site.nameless_inode), "8", "1")
    assert (row["pool"], row["fitting_subtrees"]) == (site.data_pool, "/seq")
    assert row["lower_neighbor_path"] == "/seq/runs/run0/reads"


def test_no_file_counts_twice_and_the_source_has_only_what_is_shown(whole_page, site):
    # Besides the samples, these are `activate` and reads.bam. The nameless file has lost its owner too.
    assert whole_page.read_text("#topic-locked summary").startswith(f"{SAMPLE_COUNT + 2} files")
    assert whole_page.read_text("#topic-lost-found summary").startswith("1 file")
    assert site.client_address not in read_sources(site, "whole")
    whole_page.driver.execute_cdp_cmd("Emulation.setScriptExecutionDisabled", {"value": True})
    whole_page.open_file(site.directory / "whole.html")
    assert "needs JavaScript" in whole_page.find_elements("body")[0].text


def test_counts_agree_between_the_summary_the_page_the_csv_and_the_audit_log(whole_page, site):
    records = [json.loads(line) for line in (site.directory / "audit.jsonl").read_text().splitlines()]
    expected = collections.Counter(record["code"] for record in records)
    assert site.counts == expected
    assert (
        collections.Counter(row["code"] for row in read_csv(site.directory / "whole-findings.csv"))
        == expected
    )
    assert whole_page.read_table("findings") == {code: str(count) for code, count in expected.items()}
    damage_counts = collections.Counter(record["code"] for record in records if not record.get("is_replay"))
    printed_counts = {
        code: int(count)
        for count, code in re.findall(r"(\d+) (\w+-[-\w]+)", site.summary)
        if code in expected
    }
    assert "attributes-lost" in printed_counts and printed_counts.items() <= damage_counts.items()
    assert f"{len(records) - damage_counts.total()} of ordinary replay" in site.summary
    *counts, total = map(int, whole_page.read_table("objects").values())
    assert sum(counts) == total == site.object_count
    assert list(whole_page.read_table("timeline"))[:3] == ["fence", "scan", "resolve"]


def test_each_person_and_group_sees_only_their_names(site, page):
    expected_names = {
        f"owners-user-{ALICE}": {"ALICE-PRIVATE", "reads.bam"},
        f"owners-user-{BOB}": {"BOB-PRIVATE", "out.vcf"},
        f"owners-user-{SEQUENCER}": {f"{site.nameless_inode:x}"},
        "owners-everyone": set(),
        f"groups-group-{CANCER}": {"reads.bam", "out.vcf"},
        f"groups-group-{POPGEN}": {"sample1"},
        "groups-everyone": set(),
        "project": {"reads.bam"},
        "sequencer": {f"{site.nameless_inode:x}"},
    }
    names = set().union(*expected_names.values())
    assert {
        stem: {name for name in names if name in read_sources(site, stem)} for stem in expected_names
    } == expected_names
    assert {path.stat().st_mode & 0o777 for path in site.directory.glob("owners-*")} == {0o600}

    page.open_file(site.directory / f"owners-user-{ALICE}.html")
    assert "may be lost below /seq" in page.search_text("/seq/runs")
    assert page.read_texts("#topic-redo li button") == []
    page.search_text("gift")
    assert "now in a directory that this page does not cover" in page.read_text("#results")
    page.open_file(site.directory / f"owners-user-{SEQUENCER}.html")
    assert page.read_texts("#topic-redo li button") == ["/seq"]
    page.open_file(site.directory / "project.html")
    assert "covers only /projects/cancer/alice" in page.search_text("/home/alice")
    assert "/projects/.snap/daily" in page.read_text("#topic-snapshots") and not page.find_elements(
        "#topic-redo"
    )


def test_exported_log_gives_the_same_report_without_a_cluster(site, page, tmp_path):
    def write_report(stem, *options, audit_path=site.directory / "audit.jsonl", **keywords):
        arguments = (
            "--from-audit",
            audit_path,
            "--conf",
            tmp_path / "absent.conf",
            "-o",
            tmp_path / f"{stem}.html",
        )
        return run_program(NSREBUILD, "report", "--fs", "cephfs", *arguments, *options, **keywords)

    write_report("whole")
    write_report("owners", "--split-by", "owner")
    write_report("project", "--path", "/projects/cancer/alice")
    for stem in ("whole", "project", f"owners-user-{ALICE}", f"owners-user-{SEQUENCER}"):
        assert read_csv(tmp_path / f"{stem}-findings.csv") == read_csv(
            site.directory / f"{stem}-findings.csv"
        )
    page.open_file(tmp_path / "whole.html")
    assert "may be lost below /seq" in page.search_text("/seq/runs/run1")
    result = write_report("whole", audit_path=site.directory / "whole-findings.csv", expected_code=2)
    assert "line 1 of" in result.stderr


@pytest.mark.parametrize("code, is_listed", [("encryption-context-lost", True), ("attributes-lost", False)])
def test_file_that_cannot_be_decrypted_is_listed_with_lost_data(page, tmp_path, code, is_listed):
    audit_path, page_path = tmp_path / "audit.jsonl", tmp_path / "report.html"
    record = {"code": code, "inode": "0x10000000001", "type": "file", "path": "/vault/file"}
    audit_path.write_text(json.dumps(record) + "\n")
    options = ("--from-audit", audit_path, "--conf", tmp_path / "absent.conf", "-o", page_path)
    run_program(NSREBUILD, "report", "--fs", "cephfs", *options)
    page.open_file(page_path)
    assert ("1 file has lost data" in page.read_text("#topic-data")) == is_listed


def test_explain_tells_intact_from_absent_and_names_the_lost_journal(site):
    expected_answers = {
        "/home/bob/intact": (0, "it is intact"),
        "/home/absent": (3, "does not exist"),
        "0x10000ffffff": (0, "does not exist"),
        "/seq/runs/run0/reads": (0, "It lies in /seq, which the damaged journal of rank 1 covered"),
        "/seq/runs/run1": (3, "It lies in /seq, which the damaged journal of rank 1 covered"),
        "/projects/cancer/alice/old/result": (0, "Last known path: /projects/cancer/alice/old/result"),
        hex(site.nameless_inode): (0, "The next lower inode with a name is /seq/runs/run0/reads"),
    }
    for target, (expected_code, expected_text) in expected_answers.items():
        code, text = site.explanations[target]
        assert code == expected_code and expected_text in text, text
        assert ("is intact" in text) == (target == "/home/bob/intact") and "~mds" not in text
