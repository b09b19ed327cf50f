"""A recovery must not let a snapshot show a private file to another user."""

import dataclasses
import time

import pytest

from harness import damage
from harness.crashed_cluster import list_problems_after_damage
from harness.differences import compare_views
from harness.evidence import Evidence
from harness.guarantees import list_guessed_access
from harness.losses import LossChecker, read_findings
from harness.objects import format_object_name, read_omap
from harness.restore import create_entries, restore_attributes, write_listing
from harness.views import HEAD, read_views
from test_snapshots import list_finding_paths

OWNER_UID, OTHER_UID = 1000, 2000


def read_as_user(cluster, path, uid):
    """Returns None if `path` does not exist or `uid` may not read it."""
    user = str(uid)
    conf = {"client_permissions": "true", "client_mount_uid": user, "client_mount_gid": user}
    with cluster.mount_client(conf) as client:
        try:
            return client.read_file(path)
        except (FileNotFoundError, PermissionError):
            return None


def read_as_other_user(cluster, path):
    return read_as_user(cluster, path, OTHER_UID)


@pytest.mark.parametrize("loses_dirfrag", [True, False], ids=["lost-destination", "control"])
def test_snapshot_lacks_a_file_that_was_moved_out_earlier(start_cluster, loses_dirfrag):
    """Both journals are intact, and the source rank's journal has the null dentry of the former name."""
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/shared")
        client.make_directories("/home/private")
        client.chmod("/home/private", 0o700)
        client.chown("/home/private", OWNER_UID, OWNER_UID)
        cluster.pin_directory(client, "/home", 1)
        private_directory = client.get_inode("/home/private")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/shared/file", b"public")
        client.chown("/shared/file", OWNER_UID, OWNER_UID)
        client.sync_fs()
        client.rename("/shared/file", "/home/private/file")
        client.write_file("/home/private/file", b"secret")
        client.sync_fs()
        client.mkdir("/shared/.snap/nightly", 0o755)
        assert client.list_directory("/shared/.snap/nightly") == []
    cluster.flush_journals(ranks=[1])  # Rank 1 trims the rename's event, and rank 0 keeps its peer update.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    if loses_dirfrag:
        damage.delete_dirfrags(cluster, private_directory)

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/home/private/file"].content == b"secret"
    assert read_as_other_user(cluster, "/home/private/file") is None
    assert read_as_other_user(cluster, "/shared/.snap/nightly/file") is None
    assert list(cluster.snapshot_tree("/shared/.snap/nightly")) == ["/shared/.snap/nightly"]


def test_directory_that_returns_under_a_wrong_name_is_root_only(cluster):
    """Only the backtrace of its file names a former location, and that is not the snapshot's."""
    with cluster.mount_client() as client:
        client.make_directories("/shared/study")
        client.write_file("/shared/study/file", b"public")
        client.chown("/shared/study", OWNER_UID, OWNER_UID)
        for path in ("/private", "/archive"):
            client.mkdir(path, 0o700)
        lost_inodes = [client.get_inode(path) for path in ("/shared", "/private")]
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/shared/study", "/private/study")
        client.write_file("/private/study/file", b"secret")
        client.sync_fs()
        client.mkdir("/.snap/nightly", 0o755)
        client.rename("/private/study", "/archive/study")
        expected_head = client.snapshot_tree("/archive")
    cluster.fail_flushed_filesystem()
    for inode in lost_inodes:
        damage.delete_dirfrags(cluster, inode)

    cluster.recover_filesystem()

    assert read_as_other_user(cluster, "/.snap/nightly/shared/study/file") is None
    snapshot = cluster.snapshot_tree("/.snap/nightly")
    assert snapshot["/.snap/nightly/shared/study/file"].content == b"secret"
    directory = snapshot["/.snap/nightly/shared/study"]
    assert (directory.uid, directory.gid, directory.mode) == (0, 0, 0o700)
    assert cluster.snapshot_tree("/archive") == expected_head


def test_stored_dentry_reaches_no_further_bytes_of_a_file_that_was_moved_out(cluster):
    """The rename's event is lost, so the snapshot may have preceded it. The stored dentry has 6 bytes."""
    with cluster.mount_client() as client:
        client.make_directories("/shared")
        client.mkdir("/private", 0o700)
        client.write_file("/shared/file", b"public")
        client.chown("/shared/file", OWNER_UID, OWNER_UID)
        shared_object = format_object_name(client.get_inode("/shared"))
        private_inode = client.get_inode("/private")
    cluster.flush_journals()
    stored_dentry = read_omap(cluster.open_pool(cluster.metadata_pool), shared_object)["file_head"]
    with cluster.mount_client() as client:
        client.rename("/shared/file", "/private/file")
        client.write_file("/private/file", b"PUBLIC and secret")
        client.sync_fs()
        client.mkdir("/shared/.snap/nightly", 0o755)
    cluster.fail_flushed_filesystem()
    damage.set_omap_value(cluster, shared_object, "file_head", stored_dentry)
    damage.delete_dentry(cluster, private_inode, "file")
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()

    assert read_as_other_user(cluster, "/shared/.snap/nightly/file") is None
    assert read_as_user(cluster, "/shared/.snap/nightly/file", uid=OWNER_UID) == b"PUBLIC"
    assert read_as_other_user(cluster, "/private/file") is None
    assert cluster.snapshot_tree()["/private/file"].content == b"PUBLIC and secret"
    assert "/shared/file" in list_finding_paths(cluster, "snapshot-entry-inferred")
    assert list_finding_paths(cluster, "snapshot-uncertain") == ["/shared/.snap/nightly"]


def test_losing_dentry_and_lost_target_attributes_give_no_access(cluster):
    """/shared keeps a stale dentry besides the newer one. Only a backtrace moves a file to /public/lost."""
    paths = ["/shared/", "/private/", "/shared/file", "/private/moved", "/public/", "/public/lost/"]
    modes = [0o755, 0o700, 0o644, 0o644, 0o755, 0o755]
    with cluster.mount_client() as client:
        entries = [(path, OWNER_UID, OWNER_UID, mode) for path, mode in zip(paths, modes)]
        client.call_function(create_entries, entries)
        inodes = {path: client.get_inode(path) for path in ("/shared", "/private", "/public", "/public/lost")}
    cluster.flush_journals()
    pool = cluster.open_pool(cluster.metadata_pool)
    keys = {
        format_object_name(inodes["/shared"]): "file_head",
        format_object_name(inodes["/private"]): "moved_head",
    }
    stored_dentries = {name: read_omap(pool, name)[key] for name, key in keys.items()}
    with cluster.mount_client() as client:
        client.rename("/private/moved", "/public/lost/moved")
        client.rename("/shared/file", "/private/file")
        client.write_file("/private/file", b"SECRET")
        client.sync_fs()
        client.mkdir("/shared/.snap/nightly", 0o755)
        client.chown("/private/file", OWNER_UID, OTHER_UID)  # The newer dentry now starts after the snapshot.
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    for name, key in keys.items():
        damage.set_omap_value(cluster, name, key, stored_dentries[name])
    damage.delete_dirfrags(cluster, inodes["/public/lost"])
    damage.delete_dentry(cluster, inodes["/public"], "lost")
    damage.delete_journal(cluster, 0)

    cluster.recover_filesystem()
    listing = write_listing(cluster.directory / "listing.csv", {"/public/lost": tree["/public/lost"]})
    restore_attributes(cluster, "--listing", listing)

    assert cluster.snapshot_tree()["/public/lost"].mode == 0o755
    paths = ["/shared/.snap/nightly/file", "/public/lost/moved"]
    assert [path for path in paths if read_as_user(cluster, path, OWNER_UID)] == paths
    assert [path for path in paths if read_as_other_user(cluster, path)] == []


def test_copies_of_stale_dentries_give_no_access_with_a_complete_journal(cluster):
    """Each entry of /shared moves to /private before the snapshot. /shared then gets its old dirfrag back."""
    names = ("directory", "linked", "moved")
    with cluster.mount_client() as client:
        client.make_directories("/shared/directory")
        client.mkdir("/private", 0o700)
        for name in ("directory/file", "linked", "moved"):
            client.write_file(f"/shared/{name}", b"public")
        for name in names:
            client.chown(f"/shared/{name}", OWNER_UID, OWNER_UID)
        shared_object = format_object_name(client.get_inode("/shared"))
        private_inode = client.get_inode("/private")
    cluster.flush_journals()
    stored_dentries = read_omap(cluster.open_pool(cluster.metadata_pool), shared_object)
    with cluster.mount_client() as client:
        for name in names:
            client.rename(f"/shared/{name}", f"/private/{name}")
        client.link("/private/linked", "/private/link")
        for name in ("directory/file", "linked", "moved"):
            client.write_file(f"/private/{name}", b"secret")
        client.sync_fs()
        client.mkdir("/.snap/nightly", 0o755)
        for name in ("directory", "linked"):  # Their attributes in the snapshot move to an old_inode.
            client.rename(f"/private/{name}", f"/private/{name}.renamed")
    expected_views = read_views(cluster)
    snap_id = expected_views["nightly"].snap_id
    cluster.fail_flushed_filesystem()
    original = Evidence(cluster, [0], [snap_id])
    for key, value in stored_dentries.items():
        damage.set_omap_value(cluster, shared_object, key, value)
    for key in (f"directory_{snap_id:x}", f"moved_{snap_id:x}", "moved_head"):
        damage.set_omap_value(cluster, format_object_name(private_inode), key, None)
    surviving = Evidence(cluster, [0], [snap_id])

    cluster.recover_filesystem()

    paths = [f"/.snap/nightly/shared/{name}" for name in ("directory/file", "linked", "moved")]
    assert [read_as_user(cluster, path, OWNER_UID) for path in paths] == [b"secret"] * 3
    assert [path for path in paths if read_as_other_user(cluster, path)] == []

    views = read_views(cluster)
    checker = LossChecker(views, expected_views, original, surviving, set(), time.time_ns())
    entry = views["nightly"].tree["/.snap/nightly/shared/linked"]
    assert checker.is_moved_to_private_directory(entry, "/shared/linked", snap_id)
    for other_path in ("/shared/moved", "/linked", "/private/linked.renamed"):
        assert not checker.is_moved_to_private_directory(entry, other_path, snap_id)
    assert not checker.is_moved_to_private_directory(entry, "/shared/linked", 1), "it precedes the dentry"
    claims = surviving.versions[entry.inode]
    claims.update({location: 0 for location in claims if location[0] == private_inode})
    assert not checker.is_moved_to_private_directory(entry, "/shared/linked", snap_id), "no newer dentry"


def test_move_after_the_snapshot_costs_only_the_group_and_other_bits(cluster):
    """The evidence is that of a move before the snapshot. The checkers accept exactly this restriction."""
    modes = {"directory": 0o700, "file": 0o600, "linked": 0o600}
    with cluster.mount_client() as client:
        client.make_directories("/shared/directory")
        client.mkdir("/private", 0o700)
        for name in ("directory/file", "file", "linked"):
            client.write_file(f"/shared/{name}", b"public")
        client.link("/shared/linked", "/private/link")
        for name in modes:
            client.chown(f"/shared/{name}", OWNER_UID, OWNER_UID)
        shared_object = format_object_name(client.get_inode("/shared"))
        private_inode = client.get_inode("/private")
    cluster.flush_journals()
    stored_dentries = read_omap(cluster.open_pool(cluster.metadata_pool), shared_object)
    with cluster.mount_client() as client:
        client.mkdir("/shared/.snap/nightly", 0o755)
        for name in modes:
            client.rename(f"/shared/{name}", f"/private/{name}")
    expected_views = read_views(cluster)
    snap_id = expected_views["nightly"].snap_id
    cluster.fail_flushed_filesystem()
    original = Evidence(cluster, [0], [view.snap_id for view in expected_views.values()])
    for name in modes:
        damage.set_omap_value(cluster, shared_object, f"{name}_{snap_id:x}", None)
        damage.set_omap_value(cluster, shared_object, f"{name}_head", stored_dentries[f"{name}_head"])
        damage.delete_dentry(cluster, private_inode, name)
    damage.delete_journal(cluster, 0)
    surviving = Evidence(cluster, [], [view.snap_id for view in expected_views.values()])
    crash_time = time.time_ns()

    cluster.recover_filesystem()

    views, findings = read_views(cluster), read_findings(cluster)
    snapshot, head = views["nightly"].tree, views[HEAD].tree
    for name, mode in modes.items():
        assert snapshot[f"/shared/.snap/nightly/{name}"].mode == mode
        assert head[f"/private/{name}"].mode == expected_views[HEAD].tree[f"/private/{name}"].mode
    for name in ("directory/file", "file", "linked"):
        assert read_as_other_user(cluster, f"/shared/.snap/nightly/{name}") is None
        assert read_as_user(cluster, f"/shared/.snap/nightly/{name}", uid=OWNER_UID) == b"public"
    checker = LossChecker(views, expected_views, original, surviving, set(), crash_time)
    assert list_problems_after_damage(checker, findings, has_snapshots=True) == []

    path = "/shared/.snap/nightly/file"
    (difference,) = (
        difference
        for difference in compare_views(views, expected_views)
        if (difference.kind, difference.path) == ("mode", path)
    )

    def list_acceptances(old="", new=""):
        """Returns whether the loss checker and the guarantee accept `difference` with `new` for `old`."""
        changed = [{**finding, "detail": finding.get("detail", "").replace(old, new)} for finding in findings]
        return [
            any(checker.is_access_withheld(difference, finding) for finding in changed),
            not list_guessed_access(surviving, views, changed),
        ]

    assert list_acceptances() == [True, True]
    assert list_acceptances("mode 0644", "mode 0640") == [False, False]
    assert list_acceptances(f"to {snap_id}", f"to {snap_id - 1}") == [False, False]
    head["/private"] = dataclasses.replace(head["/private"], mode=0o755)
    assert not list_acceptances()[0], "the destination is public"
