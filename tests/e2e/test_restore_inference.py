"""The rules of `restore-attributes --infer`, and the command's guards."""

from harness.access_model import list_gained_rights
from harness.checks import assert_usable
from harness.faults import EXIT_PAUSED, EXIT_REFUSED
from harness.restore import (
    COMMAND,
    create_entries,
    get_ownership,
    lose_dirfrags,
    read_change_log,
    read_dry_run,
    restore_attributes,
    write_rows,
)

ALICE, BOB, CAROL, GROUP, OTHER_GROUP = 1001, 1002, 1003, 2001, 2002
ACCOUNTS = {ALICE: [GROUP], BOB: [GROUP], CAROL: [OTHER_GROUP]}
ENTRIES = [
    ("/top/", 0, 0, 0o755),
    ("/top/project/", 0, GROUP, 0o2770),
    ("/top/project/alice/", ALICE, GROUP, 0o2775),
    ("/top/project/alice/a", ALICE, GROUP, 0o664),
    ("/top/project/alice/b", BOB, GROUP, 0o600),
    ("/top/project/alice/results/", ALICE, GROUP, 0o2700),
    ("/top/project/alice/results/a", ALICE, GROUP, 0o664),
    ("/top/project/alice/embargo/", ALICE, GROUP, 0o2700),
    ("/top/project/alice/embargo/own/", ALICE, GROUP, 0o2775),
    ("/top/project/alice/embargo/own/a", ALICE, GROUP, 0o664),
    ("/top/project/alice/embargo/from_bob/", BOB, GROUP, 0o2775),
    ("/top/project/bob/", BOB, GROUP, 0o2775),
    ("/top/project/bob/closed_later/", BOB, GROUP, 0o2700),
    ("/top/project/bob/closed_later/a", ALICE, GROUP, 0o600),
    ("/top/homes/", 0, 0, 0o755),
    ("/top/homes/alice/", ALICE, GROUP, 0o700),
    ("/top/homes/alice/a", ALICE, GROUP, 0o644),
    ("/top/homes/carol/", CAROL, OTHER_GROUP, 0o700),
    ("/top/mixed_home/", ALICE, GROUP, 0o700),
    ("/top/mixed_home/own/", ALICE, GROUP, 0o775),
    ("/top/mixed_home/own/a", ALICE, GROUP, 0o664),
    ("/top/mixed_home/from_bob/", BOB, GROUP, 0o775),
    ("/top/drop/", 0, 0, 0o1777),
    ("/top/drop/b", BOB, GROUP, 0o644),
    ("/top/drop/alice/", ALICE, GROUP, 0o755),
    ("/top/drop/alice/a", ALICE, GROUP, 0o644),
    ("/top/system/", 0, 0, 0o700),
    ("/top/system/r", 0, 0, 0o644),
    ("/bob/", BOB, GROUP, 0o700),
    ("/bob/links/", BOB, GROUP, 0o755),
    ("/bob/data/", BOB, GROUP, 0o755),
    *((f"/bob/data/{name}", BOB, GROUP, 0o644) for name in ("plain", "linked", "changed", "deleted")),
    ("/bob/data/exported", ALICE, GROUP, 0o600),
    ("/bob/data/empty/", BOB, GROUP, 0o755),
]
LOST_DIRFRAGS = ["/top", "/top/project/alice", "/top/project/bob/closed_later", "/top/drop", "/bob/data"]
INFERRED = {
    "/top/project": (0, GROUP, 0o3770),
    "/top/project/alice/results": (ALICE, GROUP, 0o2700),
    "/top/homes": (0, 0, 0o711),
    "/top/drop/alice": (ALICE, GROUP, 0o700),
    "/bob/data/plain": (BOB, GROUP, 0o600),
    "/bob/data/linked": (BOB, GROUP, 0o600),
    "/bob/data/empty": (BOB, GROUP, 0o700),
}
REASONS = {
    "/top/project/alice/a": "not-private",
    "/top/project/alice/b": "not-private",
    "/top/project/alice/embargo": "several-owners",
    "/top/project/bob/closed_later/a": "not-private",
    "/top/mixed_home": "several-owners",
    "/top/drop": "unknown-entries",
    "/top/drop/b": "not-private",
    "/top/system": "no-owner",
    "/bob/data/exported": "hard-link",
    "/bob/data/changed": "changed",
    "/bob/data/deleted": "deleted",
}


def create_damaged_tree(cluster, *recover_options):
    with cluster.mount_client() as client:
        client.call_function(create_entries, ENTRIES)
        client.link("/bob/data/linked", "/bob/links/linked")
        client.link("/bob/data/exported", "/exported")
    return lose_dirfrags(cluster, LOST_DIRFRAGS, *recover_options)


def test_rules_of_inference(cluster):
    original = create_damaged_tree(cluster)
    with cluster.mount_client() as client:
        client.chown("/bob/data/changed", BOB, OTHER_GROUP)
        client.unlink("/bob/data/deleted")
        # The decision follows the location in the repaired tree.
        client.rename("/top/project/alice/a", "/bob/data/taken")
    repaired = cluster.snapshot_tree()
    cluster.run_nsrebuild(COMMAND, "--infer", expected_code=EXIT_PAUSED)
    rows = read_dry_run(cluster, "--infer")
    assert (cluster.snapshot_tree(), read_change_log(cluster)) == (repaired, [])
    assert rows[0]["path"] == "/top/project"

    assert restore_attributes(cluster, "--infer") == (INFERRED.keys(), REASONS)
    tree = cluster.snapshot_tree()
    differences = {path: get_ownership(entry) for path, entry in tree.items() if entry != repaired[path]}
    assert differences == INFERRED | {"/bob/links/linked": INFERRED["/bob/data/linked"]}
    assert list_gained_rights(tree, original, ACCOUNTS) == []
    assert {row["path"] for row in rows if row["owner"]} == INFERRED.keys()
    assert {(record["path"], record["outcome"]) for record in read_change_log(cluster)} == {
        (path, "applied") for path in INFERRED
    }

    # No guess is evidence for another, also after its user has changed it.
    with cluster.mount_client() as client:
        client.chmod("/top/drop/alice", 0o500)
    assert restore_attributes(cluster, "--infer") == (set(), REASONS | {"/top/drop/alice": "changed"})
    assert "unknown-entries" in cluster.run_nsrebuild(COMMAND, "--infer").stdout
    cluster.wait_until_purged()
    assert_usable(cluster)


def test_hint_for_a_file_of_a_shared_project_suggests_no_mode(cluster):
    create_damaged_tree(cluster)
    path, owner = "/top/project/bob/closed_later/a", f"{BOB}:{GROUP}"
    assert [row["hint"] for row in read_dry_run(cluster, "--infer") if row["path"] == path] == [owner]
    explanation = cluster.run_nsrebuild("explain", path).stdout
    assert f"Likely uid:gid: {owner}\n" in explanation
    assert f"{owner} 0600" in cluster.run_nsrebuild("audit", "--path", path).stdout  # JSON keeps its format.


def test_edited_dry_run_replaces_the_planners_guess(cluster):
    create_damaged_tree(cluster, "--infer-owners")
    assert cluster.snapshot_tree()["/bob/data/plain"].uid == BOB
    rows = read_dry_run(cluster, "--infer")
    assert "/bob/data/plain" not in [row["path"] for row in rows]
    next(row for row in rows if row["path"] == "/top/drop").update(owner="root", group="0", mode="1777")
    rows.append({"path": "/bob/data/plain", "owner": BOB, "group": GROUP, "mode": "644"})
    changed_paths, _ = restore_attributes(
        cluster, "--listing", write_rows(cluster.directory / "rows.csv", rows)
    )
    assert changed_paths == {row["path"] for row in rows if row["owner"]}
    tree = cluster.snapshot_tree()
    assert get_ownership(tree["/top/project"]) == INFERRED["/top/project"]
    assert get_ownership(tree["/top/drop"]) == (0, 0, 0o1777)
    assert get_ownership(tree["/bob/data/plain"]) == (BOB, GROUP, 0o644)


def test_refusals_and_least_capabilities(start_cluster):
    cluster = start_cluster(cephx=True)
    create_damaged_tree(cluster, "--keep-offline")
    assert "--listing FILE, --infer" in cluster.run_nsrebuild(COMMAND, "--yes", expected_code=2).stderr
    assert "phase" in cluster.run_nsrebuild(COMMAND, "--infer", "--yes", expected_code=EXIT_REFUSED).stderr
    cluster.recover_filesystem()
    osd_capability = "allow rw pool=nsrebuild.cephfs, allow r tag cephfs metadata=cephfs"
    key = cluster.create_key("restore", "allow r", osd_capability)
    arguments = ("--infer", "--yes", "--mount-timeout", 3)
    result = cluster.run_nsrebuild(COMMAND, *arguments, *key, expected_code=EXIT_REFUSED)
    assert "MDS capability" in result.stderr
    capabilities = ("mon", "allow r", "osd", osd_capability, "mds", "allow rw")
    cluster.run_tool("ceph", "auth", "caps", "client.restore", *capabilities)
    assert restore_attributes(cluster, "--infer", *key)[0] >= INFERRED.keys()


def test_changes_after_the_repair_make_no_directory_private(cluster):
    entries = [
        ("/chown/", BOB, GROUP, 0o700),
        ("/chmod/", ALICE, GROUP, 0o770),
        ("/above/", ALICE, GROUP, 0o770),
    ]
    entries += [
        ("/above/d/", ALICE, GROUP, 0o700),
        ("/top/", 0, 0, 0o755),
        ("/top/lost/", ALICE, GROUP, 0o770),
    ]
    entries += [("/linked/", ALICE, GROUP, 0o700), ("/used/", ALICE, GROUP, 0o700)]
    directories = ["/chown", "/chmod", "/above/d", "/top/lost", "/linked"]
    entries += [(f"{path}/f", BOB, GROUP, 0o600) for path in directories] + [("/used/f", ALICE, GROUP, 0o600)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        client.link("/linked/f", "/outside")
    lose_dirfrags(cluster, [*directories, "/top", "/used"])
    with cluster.mount_client() as client:
        for path in ("/chown", "/top/lost"):
            client.chown(path, ALICE, GROUP)
        for path in ("/chmod", "/above", "/top/lost"):
            client.chmod(path, 0o700)
        client.unlink("/outside")
        client.write_file("/used/new")
        client.chown("/used/new", ALICE, GROUP)
    reasons = {f"{path}/f": "not-private" for path in directories}
    reasons |= {"/linked/f": "hard-link", "/top/lost": "changed"}
    assert restore_attributes(cluster, "--infer") == ({"/used/f"}, reasons)

    cluster.read_audit_log()
    assert "--show-log" in cluster.run_nsrebuild("cleanup", expected_code=EXIT_REFUSED).stderr
    assert [record["path"] for record in read_change_log(cluster)] == ["/used/f"]
    cluster.run_nsrebuild("cleanup")
