"""The loss checker accepts the findings of a real recovery, and fails without any one of them."""

import dataclasses
import time

from harness import damage
from harness.evidence import Evidence
from harness.losses import LossChecker, read_findings
from harness.objects import format_object_name
from harness.views import HEAD, read_views

SNAPSHOT = "/snapshotted/.snap/snap-000000001"
# The unexplained differences if the findings with a code are suppressed, as (kind, path).
DIFFERENCES_BY_CODE = {
    "attributes-lost": {("uid", "/owned/file"), ("mode", "/owned/file")},
    "data-missing": {("content", "/data/file")},
    "entries-missing": {("missing name", "/emptied/file")},
    "link-count": {("nlink", "/data/linked")},
    "no-backtrace": {("name in lost+found", "/lost+found/no-backtrace")},
    "snapshot-incomplete": {("missing name", f"{SNAPSHOT}/deleted")},
}


def create_files(client):
    for directory in ("owned", "data", "emptied", "unnamed", "snapshotted"):
        client.make_directories(f"/{directory}")
        client.write_file(f"/{directory}/file", b"data")
    client.chown("/owned/file", 1000, 1000)
    client.write_file("/data/linked", b"data")
    client.link("/data/linked", "/owned/link")
    client.write_file("/snapshotted/deleted")
    client.sync_fs()
    client.mkdir(SNAPSHOT, 0o755)
    client.unlink("/snapshotted/deleted")


def damage_and_recover(cluster):
    with cluster.mount_client() as client:
        create_files(client)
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
