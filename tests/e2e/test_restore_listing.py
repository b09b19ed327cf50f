"""`restore-attributes --listing`. tests/unit/restore has the file formats."""

import os
import stat
import time

from harness.access_model import ACCESS_ACL, DEFAULT_ACL, NAMED_GROUP, NAMED_USER, encode_acl
from harness.checks import assert_usable
from harness.restore import (
    COMMAND,
    create_entries,
    get_ownership,
    lose_dirfrags,
    read_dry_run,
    restore_attributes,
    write_listing,
    write_rows,
)

ALICE, BOB, GROUP, CORE_GROUP = 1001, 1002, 2001, 2100
BINARY_PATH = os.fsdecode(b'/d/\xff a,"b"\n')
GETFACL_OUTPUT = """\
# file: mnt/ceph/d/with\\040acl
# owner: root
# group: 2001
# flags: -s-
user::rwx
user:1002:rwx\t#effective:r-x
group::---
mask::r-x
other::---
default:user::rwx
default:group::r-x
default:group:2100:rwx
default:mask::rwx
default:other::---

# file: mnt/ceph/d/plain
# owner: 1001
# group: 2001
user::rw-
group::r--
other::---
"""


def test_path_applies_only_to_what_predates_the_listing(cluster):
    entries = [(path, ALICE, GROUP, 0o644) for path in ("/d/old", "/d/replaced", "/d/busy/old", BINARY_PATH)]
    with cluster.mount_client() as client:
        directories = [("/d/", 0, 0, 0o755), ("/d/busy/", ALICE, GROUP, 0o2750)]
        client.call_function(create_entries, [*directories, *entries, ("/d/tool", ALICE, GROUP, 0o6755)])
    cluster.flush_journals()
    listed = cluster.snapshot_tree()
    by_path = write_listing(cluster.directory / "paths.csv", listed, has_inodes=False)
    by_inode = write_listing(cluster.directory / "inodes.csv", listed)
    listing_time = f"--listing-time={time.time()}"
    with cluster.mount_client() as client:
        client.unlink("/d/replaced")
        client.call_function(
            create_entries, [("/d/replaced", BOB, GROUP, 0o600), ("/d/busy/new", BOB, GROUP, 0o600)]
        )
    lose_dirfrags(cluster, ["/d"])

    assert restore_attributes(cluster, "--listing", by_path, listing_time, "--listing-without-acls")[1] == {
        "/d/replaced": "newer-than-listing"
    }
    assert restore_attributes(cluster, "--listing", by_inode) == (set(), {"/d/replaced": "other-inode"})
    tree = cluster.snapshot_tree()
    for path in ("/d/old", "/d/busy", BINARY_PATH):
        assert get_ownership(tree[path]) == get_ownership(listed[path])
    assert get_ownership(tree["/d/replaced"]) == (0, 0, 0o600)
    assert get_ownership(tree["/d/tool"]) == (ALICE, GROUP, 0o755)


def test_getfacl_output_and_its_dry_run_restore_the_acls(cluster):
    with cluster.mount_client() as client:
        entries = [
            ("/d/", 0, 0, 0o755),
            ("/d/with acl/", 0, GROUP, 0o2750),
            ("/d/plain", ALICE, GROUP, 0o640),
        ]
        client.call_function(create_entries, entries)
        client.write_file("/d/with acl/file")
        client.setxattr("/d/with acl", ACCESS_ACL, encode_acl(7, 0, 0, (NAMED_USER, 7, BOB)), 0)
        client.setxattr("/d/with acl", DEFAULT_ACL, encode_acl(7, 5, 0, (NAMED_GROUP, 7, CORE_GROUP)), 0)
        client.chmod("/d/with acl", 0o2750)
    expected = lose_dirfrags(cluster, ["/d"])
    listing_path = cluster.directory / "acl.txt"
    listing_path.write_text(GETFACL_OUTPUT)
    result = cluster.run_nsrebuild(COMMAND, "--listing", listing_path, "--yes", expected_code=2)
    assert "--listing-prefix, for example '/mnt/ceph'" in result.stderr
    arguments = ("--listing", listing_path, "--listing-prefix=/mnt/ceph/")
    restore_attributes(
        cluster, "--listing", write_rows(cluster.directory / "rows.csv", read_dry_run(cluster, *arguments))
    )
    tree = cluster.snapshot_tree()
    for path in ("/d/with acl", "/d/plain"):
        assert (get_ownership(tree[path]), tree[path].xattrs) == (
            get_ownership(expected[path]),
            expected[path].xattrs,
        )
    assert restore_attributes(cluster, *arguments) == (set(), {})


def test_line_of_another_filesystem_does_not_apply_by_its_inode(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", 0, 0, 0o755), ("/d/file", ALICE, GROUP, 0o600)])
    inode = lose_dirfrags(cluster, ["/d"])["/d/file"].inode
    row = {"inode": inode, "path": "/mnt/other/file", "owner": BOB, "group": GROUP, "mode": "600"}
    arguments = ("--listing", write_rows(cluster.directory / "rows.csv", [row]), "--listing-prefix=/mnt/ceph")

    result = cluster.run_nsrebuild(COMMAND, *arguments, "--yes", expected_code=2)
    assert "outside --listing-prefix" in result.stderr
    assert cluster.snapshot_tree()["/d/file"].uid == 0

    write_rows(arguments[1], [row, row | {"path": "/mnt/ceph/d/former name", "owner": ALICE}])
    restore_attributes(cluster, *arguments)
    assert cluster.snapshot_tree()["/d/file"].uid == ALICE


def test_directory_that_never_had_an_entry_gets_the_listed_mtime(cluster):
    paths = ("/d/empty", "/d/used_since")
    with cluster.mount_client() as client:
        client.call_function(create_entries, [(f"{path}/", ALICE, GROUP, 0o775) for path in ("/d", *paths)])
    tree = lose_dirfrags(cluster, ["/d"])
    with cluster.mount_client() as client:
        client.write_file("/d/used_since/file", b"data")
    repaired = cluster.snapshot_tree()
    fields = {"owner": ALICE, "group": GROUP, "mode": "775", "mtime": 1500000000}
    rows = [{"inode": tree[path].inode} | fields for path in paths]
    restore_attributes(cluster, "--listing", write_rows(cluster.directory / "rows.csv", rows))
    restored = cluster.snapshot_tree()
    assert restored["/d/empty"].mtime.timestamp() == 1500000000
    assert restored["/d/used_since"].mtime == repaired["/d/used_since"].mtime


def test_masks_symlinks_times_and_bad_lines(cluster):
    names = ("marked", "dated", "conflict", "other_type")
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", 0, 0, 0o755), ("/acl/", 0, 0, 0o755)])
        client.call_function(create_entries, [(f"/d/{name}", ALICE, GROUP, 0o660) for name in names])
        client.setxattr("/acl", DEFAULT_ACL, encode_acl(7, 4, 4, (NAMED_GROUP, 6, CORE_GROUP)), 0)
        client.write_file("/acl/inherited", b"data", mode=0o664)
        client.symlink("=target", "/d/link")
        client.write_file("/d/empty")
    lose_dirfrags(cluster, ["/d", "/acl"])
    repaired = cluster.snapshot_tree()
    lines = [
        "path\towner\tgroup\tmode\tmtime\tlink target",
        "/d/marked\t1001\t2001\t-rw-rw----+",
        "/acl/inherited\t1001\t2001\t664",
        "/d/dated\t1001\t2001\t660\t1500000000",
        "/d/conflict\t1001\t2001\t660",
        "/d/conflict\t1002\t2001\t660",
        "/d/other_type\t1001\t2001\tdrwxrwx---",
        "/d/link\t1001\t2001\t777\t\t=target",
        "/d/empty\t1001\t2001\t777",
        "/intact\tunknown-user\t2001\t600",
    ]
    listing_path = cluster.directory / "listing.tsv"
    listing_path.write_text("\n".join([*lines, "/d/dated\tunknown-user\t2001\t600"]))
    result = cluster.run_nsrebuild(COMMAND, "--listing", listing_path, "--yes", expected_code=2)
    assert "line 11: invalid owner 'unknown-user'" in result.stderr
    assert cluster.snapshot_tree() == repaired

    listing_path.write_text("\n".join(lines))
    rows = read_dry_run(cluster, "--listing", listing_path)
    assert not any(field.startswith("=") for row in rows for field in row.values())
    restore_attributes(cluster, "--listing", write_rows(cluster.directory / "rows.csv", rows))
    reasons = {"/d/conflict": "conflicting-lines", "/d/other_type": "other-type"}
    assert restore_attributes(cluster, "--listing", listing_path) == (set(), reasons)
    cluster.wait_until_purged()
    tree = assert_usable(cluster)
    assert tree.keys() == repaired.keys()
    assert get_ownership(tree["/d/marked"]) == (ALICE, GROUP, 0o600)
    assert get_ownership(tree["/acl/inherited"]) == (ALICE, GROUP, 0o644)
    assert get_ownership(tree["/d/empty"]) == (ALICE, GROUP, 0o600)
    assert tree["/d/dated"].mtime.timestamp() == 1500000000
    link = tree["/d/link"]
    assert (link.file_type, link.content, link.uid) == (stat.S_IFLNK, b"=target", ALICE)


def test_find_listing_gives_no_group_the_mask_of_an_acl_that_left_a_trace(cluster):
    # The owning group may only read, so the mask is the core group's right to write.
    acl = encode_acl(7, 5, 0, (NAMED_GROUP, 7, CORE_GROUP))
    with cluster.mount_client() as client:
        names = ("top", "top/flat", "top/nested", "top/plain", "top/single")
        client.call_function(create_entries, [(f"/{name}/", ALICE, GROUP, 0o770) for name in names])
        for path in ("/top/flat", "/top/nested"):
            client.setxattr(path, ACCESS_ACL, acl, 0)
            client.setxattr(path, DEFAULT_ACL, acl, 0)
        client.mkdir("/top/nested/sub", 0o770)
        paths = ["flat/file", "nested/file", "nested/sub/file", "plain/file", "plain/other", "single/file"]
        for path in paths:
            client.write_file(f"/top/{path}", b"data", mode=0o660)
        for path in ("/top/plain/file", "/top/single/file"):
            client.setxattr(path, ACCESS_ACL, encode_acl(6, 4, 0, (NAMED_GROUP, 6, CORE_GROUP)), 0)
        client.write_file("/top/single/other", b"data", mode=0o660)
        client.chmod("/top/single/other", 0o660)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    tree = lose_dirfrags(cluster, ["/top", "/top/nested", "/top/single"])
    arguments = (
        "--listing",
        write_listing(cluster.directory / "listing.csv", tree),
        "--listing-without-acls",
    )

    def read_modes(*options):
        rows = read_dry_run(cluster, *arguments, *options)
        return {row["path"].removeprefix("/top/"): int(row["mode"], 8) & 0o777 for row in rows}

    inherited_modes = {"flat": 0o750, "nested": 0o750, "nested/sub": 0o750, "nested/file": 0o640}
    other_modes = {"plain": 0o770, "single": 0o770, "single/other": 0o660}
    assert read_modes().items() >= (inherited_modes | other_modes).items()
    # Only the backup has the ACL that was set on a single file.
    assert read_modes("--backup", "latest") == inherited_modes | other_modes | {"single/file": 0o640}


def test_listing_from_after_the_repair_settles_nothing(cluster):
    paths = ["/d/f", "/d/g"]
    with cluster.mount_client() as client:
        client.call_function(
            create_entries, [("/d/", ALICE, GROUP, 0o700), *((path, ALICE, GROUP, 0o600) for path in paths)]
        )
    lose_dirfrags(cluster, ["/d"])
    listing_path = write_listing(cluster.directory / "listing.csv", cluster.snapshot_tree())
    result = restore_attributes(cluster, "--listing", listing_path, "--infer")
    assert result == (set(), dict.fromkeys(paths, "listed-as-locked"))
    assert restore_attributes(cluster, "--infer") == (set(paths), {})
