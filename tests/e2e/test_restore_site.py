"""After `restore-attributes --infer`, a site's users can work, and none has gained access to a file."""

import posixpath
import stat

import pytest

from harness import damage, site
from harness.access_model import list_gained_rights, list_open_files
from harness.checks import assert_usable
from harness.restore import get_ownership, restore_attributes, write_listing

# One dirfrag in 110: both ends of conda's hard links, a workflow's hash directory, and two tasks.
SCATTERED_DIRECTORIES = [
    "/home/u0/conda/pkgs/p1/lib",
    "/projects/cancer/u0/work/1",
    "/projects/microbiome/u4/work/2/task6",
    "/home/u3/conda/envs/p2/lib",
    "/scratch/u1/work/0/task4",
]
INCIDENTS = {"projects": ([1, 2], ["/projects"]), "projects-and-homes": ([0, 1], ["/projects", "/home"])}


@pytest.mark.parametrize("incident", INCIDENTS)
def test_inference_opens_the_files_to_their_owners_only(start_cluster, incident):
    cluster = start_cluster(ranks=site.RANK_COUNT)
    with cluster.mount_client() as client:
        client.timeout = 400
        client.call_function(site.create_site)
        for path, rank in site.list_pins().items():
            client.setxattr(path, "ceph.dir.pin", str(rank).encode(), 0)
        for path, rank in site.list_pins().items():
            cluster.pin_directory(client, path, rank)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.call_function(site.run_tasks, range(28, 30))
    expected = cluster.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    ranks, directories = INCIDENTS[incident]
    damage.delete_dirfrags(cluster, *(expected[path].inode for path in directories + SCATTERED_DIRECTORIES))
    for rank in ranks:
        damage.overwrite_journal(cluster, rank, include_header=rank == ranks[0])
    cluster.recover_filesystem()
    repaired = cluster.snapshot_tree()
    files = {path for path in expected.keys() & repaired.keys() if expected[path].file_type == stat.S_IFREG}
    assert files <= list_open_files(expected, expected, site.ACCOUNTS)
    assert len(files & list_open_files(repaired, expected, site.ACCOUNTS)) < 0.99 * len(files)

    changed_paths, reasons = restore_attributes(cluster, "--infer")
    inferred = cluster.snapshot_tree()
    closed_files = files - list_open_files(inferred, expected, site.ACCOUNTS)
    print(f"{len(closed_files)} of {len(files)} files are closed to their owners")
    assert list_gained_rights(inferred, expected, site.ACCOUNTS) == []
    # Safety comes before the goal of 99%. Nothing shows the owner of a file whose dirfrag is lost, unless it
    # is in a home whose mode survives. With /home lost, those files alone are more than 1%.
    ownerless_inodes = {
        entry.inode
        for path, entry in expected.items()
        if posixpath.dirname(path) in SCATTERED_DIRECTORIES
        and ("/home" in directories or not path.startswith("/home/"))
    }
    assert {expected[path].inode for path in closed_files} <= ownerless_inodes
    assert "/home" in directories or len(closed_files) <= 0.01 * len(files)
    # No directory keeps an owner out, and each file that does is listed under one of its names.
    listed_inodes = {inferred[path].inode for path, reason in reasons.items() if reason != "in-lost-found"}
    assert {inferred[path].inode for path in closed_files} == listed_inodes
    changed_inodes = {repaired[path].inode for path in changed_paths}
    assert {path for path in repaired if inferred[path] != repaired[path]} == {
        path for path in repaired if repaired[path].inode in changed_inodes
    }

    # A listing replaces the guesses, and opens the rest.
    restore_attributes(
        cluster,
        "--listing",
        write_listing(cluster.directory / "listing.csv", expected),
        "--listing-without-acls",
    )
    listed = assert_usable(cluster)
    assert list_gained_rights(listed, expected, site.ACCOUNTS) == []
    for path in expected.keys() & listed.keys():
        assert get_ownership(listed[path]) == get_ownership(expected[path]), path


def test_access_model_detects_gained_rights(cluster):
    with cluster.mount_client() as client:
        client.call_function(site.create_entries, [("/d/", 0, 2001, 0o3770), ("/d/f", 1001, 2001, 0o640)])
        expected = client.snapshot_tree()
        client.chmod("/d", 0o777)
        client.chmod("/d/f", 0o664)
        actual = client.snapshot_tree()
    assert list_gained_rights(actual, expected, {1001: [2001], 1002: [2001], 1003: [2002]}) == [
        (1002, "/d/f", "replace"),
        (1002, "/d/f", "write"),
        (1003, "/d/f", "read"),
        (1003, "/d/f", "replace"),
    ]
