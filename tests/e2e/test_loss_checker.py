"""The loss checkers accept the findings of a real recovery, and fail on each missing or false one."""

import collections
import copy
import dataclasses
import posixpath
import time

from harness import damage
from harness.crashed_cluster import list_problems_after_damage
from harness.evidence import Evidence
from harness.false_losses import FalseLossChecker
from harness.guarantees import list_guessed_access
from harness.losses import LossChecker, read_findings
from harness.objects import format_object_name
from harness.tree import LOST_AND_FOUND
from harness.views import HEAD, read_views

SNAPSHOT = "/snapshotted/.snap/snap-000000001"
INTACT_SNAPSHOT = "/intact/.snap/snap-000000002"
# The unexplained differences if the findings with a code are suppressed, as (kind, path).
DIFFERENCES_BY_CODE = {
    "attributes-lost": {("uid", "/owned/file"), ("mode", "/owned/file")},
    "data-missing": {("content", "/data/file")},
    "entries-missing": {("missing name", "/emptied/file")},
    "link-count": {("nlink", "/data/linked")},
    "no-backtrace": {("name in lost+found", "/lost+found/no-backtrace")},
    "snapshot-incomplete": {("missing name", f"{SNAPSHOT}/deleted")},
}
FILE_LOSS_CODES = ("attributes-lost", "data-missing", "link-count")
DIRECTORY_LOSS_CODES = ("dentry-corrupt", "entries-missing", "snapshot-entries-lost", "snapshot-lost")


def create_files(client):
    for directory in ("owned", "data", "emptied", "unnamed", "snapshotted"):
        client.make_directories(f"/{directory}")
        client.write_file(f"/{directory}/file", b"data")
    client.chown("/owned/file", 1000, 1000)
    client.make_directories("/intact")
    client.write_file("/intact/file", b"data")
    client.write_file("/data/linked", b"data")
    client.link("/data/linked", "/owned/link")
    client.make_directories("/links")
    client.write_file("/links/file", b"data")
    client.link("/links/file", "/links/link")
    client.write_file("/snapshotted/deleted")


def damage_and_recover(cluster):
    with cluster.mount_client() as client:
        create_files(client)
    # The unmount releases the write caps. The checker accepts any size of a file that a snapshot has as open.
    with cluster.mount_client() as client:
        client.mkdir(SNAPSHOT, 0o755)
        client.mkdir(INTACT_SNAPSHOT, 0o755)
        client.unlink("/snapshotted/deleted")
    cluster.wait_until_purged()
    expected = read_views(cluster)
    cluster.fail_flushed_filesystem()
    tree, snap_ids = expected[HEAD].tree, [view.snap_id for view in expected.values()]
    original = Evidence(cluster, [0], snap_ids)
    directories = ("/owned", "/emptied", "/unnamed", "/snapshotted")
    damage.delete_dirfrags(cluster, *(tree[path].inode for path in directories))
    names = [format_object_name(tree[path].inode) for path in ("/data/file", "/emptied/file")]
    damage.delete_objects(cluster, names, cluster.data_pool)
    damage.delete_backtrace(cluster, tree["/unnamed/file"].inode)
    surviving = Evidence(cluster, [0], snap_ids)
    crash_time = time.time_ns()
    cluster.recover_filesystem()
    return LossChecker(read_views(cluster), expected, original, surviving, set(), crash_time)


def assert_unexplained(checker, findings, kind, path):
    differences = checker.classify_differences(findings)[None]
    assert any(difference.kind == kind and difference.path.startswith(path) for difference in differences)


def test_checker_fails_on_a_suppressed_finding_and_on_a_changed_tree(cluster):
    checker = damage_and_recover(cluster)
    findings = read_findings(cluster)
    assert list(map(str, checker.classify_differences(findings)[None])) == []

    for code, differences in DIFFERENCES_BY_CODE.items():
        others = [finding for finding in findings if finding["code"] != code]
        matching = [finding for finding in findings if finding["code"] == code]
        as_repaired = [{**finding, "severity": "repaired"} for finding in matching]
        at_other_path = [{**finding, "inode": "0x2", "path": "/other", "detail": ""} for finding in matching]
        for replacements in ([], as_repaired, at_other_path):
            for kind, path in differences:
                assert_unexplained(checker, others + replacements, kind, path)

    # The dentry of /data/linked survives, so no change to it is of a kind that leaves no trace.
    tree = checker.actual_views[HEAD].tree
    entry = tree.pop("/data/linked")
    assert_unexplained(checker, [], "missing name", "/data/linked")
    for field, value in {"mode": 0, "mtime": 2**62, "size": 0, "xattrs": {"user.new": b""}}.items():
        tree["/data/linked"] = dataclasses.replace(entry, **{field: value})
        assert_unexplained(checker, findings, field, "/data/linked")
    tree["/data/new"] = entry
    assert_unexplained(checker, [], "unexpected name", "/data/new")


def make_finding(code, severity, view, path, detail=""):
    inode = hex(view.tree[path].inode)
    return {"code": code, "severity": severity, "inode": inode, "path": path, "detail": detail}


def test_checker_fails_on_a_false_loss_and_on_an_uncertain_snapshot(cluster):
    checker = damage_and_recover(cluster)
    findings = read_findings(cluster)
    head, snapshot = checker.actual_views[HEAD], checker.actual_views[posixpath.basename(INTACT_SNAPSHOT)]
    snapshots_detail = f"snapshots {snapshot.snap_id}"
    false_findings = [
        *(make_finding(code, "lost", head, "/intact/file") for code in FILE_LOSS_CODES),
        *(make_finding(code, "lost", head, "/intact", snapshots_detail) for code in DIRECTORY_LOSS_CODES),
        make_finding("snapshot-incomplete", "lost", snapshot, INTACT_SNAPSHOT),
        make_finding("entries-missing", "lost", head, LOST_AND_FOUND),
        make_finding("journal-damaged", "lost", head, "/", "rank 0: 0 entries salvaged"),
    ]
    # Damage to another rank's journal or to another directory proves none of them.
    checker.original.journal_objects[1] = {}
    checker.surviving.corrupt_directories.add(head.tree["/data"].inode)
    assert FalseLossChecker(checker).list_false_findings(findings + false_findings) == false_findings

    path = f"{INTACT_SNAPSHOT}/file"
    snapshot.tree[path] = dataclasses.replace(snapshot.tree[path], mode=0o600)
    del checker.surviving.dentries[head.tree["/intact"].inode, "file"]
    findings += [
        make_finding("snapshot-uncertain", "review", snapshot, INTACT_SNAPSHOT),
        make_finding("snapshot-entry-inferred", "review", head, "/intact", snapshots_detail),
        make_finding("snapshot-entry-inferred", "review", head, "/intact/file", "snapshots 999"),
    ]
    assert_unexplained(checker, findings, "mode", path)
    findings.append(make_finding("snapshot-entry-inferred", "review", head, "/intact/file", snapshots_detail))
    assert checker.classify_differences(findings)[None] == []

    del checker.actual_views[posixpath.basename(INTACT_SNAPSHOT)]
    assert_unexplained(checker, findings, "missing snapshot", INTACT_SNAPSHOT)


def test_uncertain_findings_explain_only_times_in_range_and_names_of_their_directory(cluster):
    """The damage loses no journal, so the recovery itself reports neither code."""
    checker = damage_and_recover(cluster)
    findings, head = read_findings(cluster), checker.actual_views[HEAD]
    assert not {"mtime-uncertain", "entries-uncertain"} & {finding["code"] for finding in findings}

    def assert_explained_only_by(finding, kind):
        assert checker.classify_differences([*findings, finding])[None] == []
        assert_unexplained(checker, findings, kind, "/intact/file")
        for changes in ({"severity": "repaired"}, {"inode": "0x2", "path": "/other"}):
            assert_unexplained(checker, [*findings, {**finding, **changes}], kind, "/intact/file")

    entry, expected_tree = head.tree["/intact/file"], checker.expected_views[HEAD].tree
    finding = make_finding("mtime-uncertain", "review", head, "/intact/file")
    for field in ("mtime", "ctime"):
        head.tree["/intact/file"] = dataclasses.replace(entry, **{field: checker.crash_time})
        assert_unexplained(checker, [*findings, finding], field, "/intact/file")
        # No record has this time, as after a write to an open file.
        expected_tree["/intact/file"] = dataclasses.replace(entry, **{field: checker.crash_time - 1})
        assert_explained_only_by(finding, field)
        for value in (0, getattr(entry, field) - 1, checker.crash_time + 1):
            head.tree["/intact/file"] = dataclasses.replace(entry, **{field: value})
            assert_unexplained(checker, [*findings, finding], field, "/intact/file")
        expected_tree["/intact/file"] = entry

    del head.tree["/intact/file"]
    del checker.surviving.dentries[head.tree["/intact"].inode, "file"]
    assert_explained_only_by(make_finding("entries-uncertain", "review", head, "/intact"), "missing name")


def test_file_may_lose_exactly_the_access_that_its_finding_justifies(cluster):
    checker = damage_and_recover(cluster)
    head, path = checker.actual_views[HEAD], "/intact/file"
    entry = head.tree[path]
    assert entry.mode == 0o644
    finding = make_finding("location-uncertain", "review", head, path, "mode 0644 becomes 0600")

    def list_rejections(mode, **changes):
        """Returns whether the loss checker and the guarantee reject the file with `mode`."""
        head.tree[path] = dataclasses.replace(entry, mode=mode)
        findings = [{**finding, **changes}]
        unexplained = checker.classify_differences(findings)[None]
        return [
            any((difference.kind, difference.path) == ("mode", path) for difference in unexplained),
            bool(list_guessed_access(checker.surviving, {HEAD: head}, findings)),
        ]

    # Only an entry that is not root's alone reaches the guarantee's comparison.
    entry = dataclasses.replace(entry, xattrs={"user.name": b"value"})
    assert list_rejections(0o600) == [True, False], "the file has not moved"
    # The file's dentries now survive in another directory.
    dentries, source = checker.surviving.dentries, head.tree["/data"]
    location = source.inode, "former"
    moved_dentries = dentries.pop((head.tree["/intact"].inode, "file"))
    dentries[location] = {dataclasses.replace(dentry, location=location) for dentry in moved_dentries}
    assert list_rejections(0o600) == [True, False], "its source is public"
    head.tree["/data"] = dataclasses.replace(source, mode=0o700)
    assert list_rejections(0o600) == [False, False]
    assert list_rejections(0o600, code="inode-reused") == [False, False]
    assert list_rejections(0o600, detail="it has grown, so mode 0644 becomes 0600") == [True, False]
    for mode in (0o640, 0o400, 0o666):
        assert list_rejections(mode) == [True, True], oct(mode)
    for changes in ({"code": "link-removed"}, {"inode": "0x2"}, {"detail": ""}):
        assert list_rejections(0o600, **changes) == [True, True], changes
    assert list_rejections(0o600, code="descendant-override") == [True, True], "it is no directory"

    # A second copy of the inode now survives, which has another mode.
    copies = checker.surviving.copies[entry.inode]
    finding.update(code="attributes-uncertain", detail="0:0 0644 -> 0:0 0660")
    assert list_rejections(0o640) == [True, True], "no copy has mode 0660"
    copies.add(dataclasses.replace(next(iter(copies)), mode=0o660, version=0))
    original = checker.original = copy.copy(checker.original)
    journaled = dataclasses.replace(next(iter(moved_dentries)), source="journal 0")
    original.dentries = collections.defaultdict(set, {**original.dentries, location: {journaled}})
    original.journal_objects = {0: {"200.0": 1, "200.1": 2}, 1: {"201.0": 3, "201.1": 4}}
    checker.surviving.journal_objects = {0: {"200.0": 1}, 1: {"201.1": 4}}
    assert list_rejections(0o640) == [True, False], "the journal of that copy has its header"
    checker.surviving.journal_objects[0] = {"200.1": 2}
    assert list_rejections(0o640) == [False, False]
    for mode in (0o600, 0o664):
        assert list_rejections(mode) == [True, True], oct(mode)
    assert list_rejections(0o640, inode="0x2") == [True, True]


PUBLIC = {"uid": 1234, "mode": 0o777}
SNAPSHOT_FILE = f"{INTACT_SNAPSHOT}/file"
INCOMPLETE = ("snapshot-incomplete", "lost", INTACT_SNAPSHOT)
# (path, its new fields or None to remove it, the finding that names the change or None, the expected problem)
FALSIFICATIONS = [
    ("/intact/file", PUBLIC, ("attributes-lost", "lost", "/intact/file"), "unexplained uid"),
    ("/intact/file", {"mode": 0o600}, ("attributes-lost", "lost", "/intact/file"), "false finding"),
    ("/owned/file", PUBLIC, None, "guessed access"),
    ("/owned/file", {"mode": 0o644}, None, "guessed access"),
    ("/owned/file", {"uid": 1000}, ("owner-inferred", "review", "/owned/file"), "guessed access"),
    (SNAPSHOT_FILE, PUBLIC, INCOMPLETE, "unexplained uid"),
    (SNAPSHOT_FILE, {"mode": 0o600}, INCOMPLETE, "unexplained mode"),
    (SNAPSHOT_FILE, {"size": 0}, INCOMPLETE, "unexplained size"),
    (SNAPSHOT_FILE, None, INCOMPLETE, "unexplained missing name"),
    ("/links/link", None, ("link-count", "lost", "/links/file"), "unexplained missing name"),
    ("/links/link", None, ("entries-uncertain", "review", "/links"), "unexplained missing name"),
    ("/intact/file", None, ("entries-uncertain", "review", "/intact"), "unexplained missing name"),
    ("/intact/file", {}, ("plan-corrected", "review", "/intact/file"), "plan corrected"),
    ("/links/link", {}, ("link-removed", "review", "/links/link"), "false doubt"),
    ("/", {}, ("journal-torn", "review", "/"), "false doubt"),
    ("/intact", {}, ("entries-uncertain", "review", "/intact"), "false doubt"),
    *(
        ("/intact/file", {}, (code, "review", "/intact/file"), "false doubt")
        for code in ("attributes-uncertain", "data-uncertain", "location-uncertain", "mtime-uncertain")
    ),
    (SNAPSHOT_FILE, {}, ("snapshot-entry-inferred", "review", SNAPSHOT_FILE), "false doubt"),
    (SNAPSHOT_FILE, {}, ("snapshot-uncertain", "review", INTACT_SNAPSHOT), "false doubt"),
]


def assert_problem(checker, findings, prefix):
    problems = list_problems_after_damage(checker, findings, has_snapshots=True)
    assert any(problem.startswith(prefix) for problem in problems), (prefix, findings[-1], problems)


def test_no_finding_excuses_a_surviving_record_or_a_broken_guarantee(cluster):
    checker = damage_and_recover(cluster)
    findings = read_findings(cluster)
    assert list_problems_after_damage(checker, findings, has_snapshots=True) == []

    for path, fields, finding, expected_problem in FALSIFICATIONS:
        changed = copy.deepcopy(checker)
        view = changed.actual_views[posixpath.basename(INTACT_SNAPSHOT) if path == SNAPSHOT_FILE else HEAD]
        added_findings = [make_finding(*finding[:2], view, finding[2], "rank 0:")] if finding else []
        entry = view.tree.pop(path)
        if fields is not None:
            view.tree[path] = dataclasses.replace(entry, **fields)
        assert_problem(changed, findings + added_findings, expected_problem)

    # On request, an inferred owner gets owner-only permissions.
    changed = dataclasses.replace(copy.deepcopy(checker), infers_owners=True)
    head = changed.actual_views[HEAD]
    inferred_findings = [*findings, make_finding("owner-inferred", "review", head, "/owned/file")]
    head.tree["/owned/file"] = dataclasses.replace(head.tree["/owned/file"], uid=1000, gid=1000)
    assert list_problems_after_damage(changed, inferred_findings, has_snapshots=True) == []
    head.tree["/owned/file"] = dataclasses.replace(head.tree["/owned/file"], mode=0o640)
    assert_problem(changed, inferred_findings, "guessed access")

    # The snapshot's entry has its true attributes, but no dentry shows that it belongs there.
    changed, location = copy.deepcopy(checker), (head.tree["/intact"].inode, "file")
    del changed.surviving.dentries[location]
    assert_problem(changed, findings, f"guessed access: {SNAPSHOT_FILE!r}")

    # /data/file has no object. It now stands for a deleted file, whose name a file with data has taken.
    changed = copy.deepcopy(checker)
    expected_tree, inode = changed.expected_views[HEAD].tree, head.tree["/data/file"].inode
    rival = expected_tree["/data/file"] = expected_tree.pop("/owned/file")
    changed.surviving.versions[rival.inode] = changed.surviving.versions[inode]
    assert_problem(changed, findings, "a file without data has the name")
    changed.surviving.whiteout_inodes.add(inode)
    assert_problem(changed, findings, "a purged file reads as zeros")
