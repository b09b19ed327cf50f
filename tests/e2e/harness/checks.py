"""What a stock MDS must confirm after a recovery."""

import collections
import contextlib
import posixpath
import time

from harness.objects import list_used_inodes, read_free_inodes, read_namespace_versions
from harness.process import wait_until
from harness.tree import assert_no_problems, assert_trees_equal, is_within

NEW_FILES_PER_RANK = 20
SCRUB_TIMEOUT = 600


def assert_ranks_active(cluster):
    assert sorted(cluster.get_active_daemons()) == list(range(cluster.rank_count)), cluster.get_mds_map()


def assert_no_mds_damage(cluster):
    assert_no_problems(cluster.list_mds_problems(), "MDS daemons logged problems")
    assert_ranks_active(cluster)
    for rank in range(cluster.rank_count):
        assert cluster.run_mds_command(rank, "damage ls") == [], f"rank {rank} has damage"


def repin_fragmented_subtrees(cluster):
    """Pins each fragmented subtree root to the rank that has its inode.

    Otherwise a Ceph 16.2.15 scrub never ends, on a healthy filesystem too: it asks the other rank for the
    unsplit dirfrag, which does not exist, and retries.
    """
    subtrees = [
        (subtree["dir"]["path"], subtree["dir"]["dirfrag"], rank)
        for rank in range(cluster.rank_count)
        for subtree in cluster.run_mds_command(rank, "get subtrees")
        if subtree["is_auth"] and subtree["dir"]["path"].startswith("/")
    ]
    ranks = {"/": 0, **{path: rank for path, _, rank in subtrees}}
    with cluster.mount_client() as client:
        for path, dirfrag, rank in subtrees:
            parent_rank = ranks[
                max((root for root in ranks if is_within(posixpath.dirname(path), root)), key=len)
            ]
            if "." in dirfrag and rank != parent_rank:
                client.setxattr(path, "ceph.dir.pin", b"%d" % parent_rank, 0)


def run_scrub(cluster, paths, options=(), timeout=SCRUB_TIMEOUT):
    """Rank 0 starts every scrub, and forwards to other ranks what they are authoritative for."""
    for path in paths:
        result = cluster.run_mds_command(
            0, "scrub start", path=path, scrubops=["recursive", "force", *options]
        )
        assert result["return_code"] == 0, f"scrub of {path}: {result}"

    def is_finished():
        statuses = [cluster.run_mds_command(rank, "scrub status") for rank in range(cluster.rank_count)]
        return all("no active scrubs" in status["status"] and not status["scrubs"] for status in statuses)

    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(TimeoutError):
            return wait_until(is_finished, "the scrub ends", timeout=3)
        repin_fragmented_subtrees(cluster)
    raise TimeoutError(f"the scrub did not end in {timeout} s")


def assert_scrub_clean(cluster):
    """Scrubs the tree and each rank's mdsdir, without repair."""
    run_scrub(cluster, ["/", *(f"~mds{rank}" for rank in range(cluster.rank_count))])
    assert_no_mds_damage(cluster)


def assert_link_counts(tree):
    """Scrub does not check nlink."""
    counts = collections.Counter(entry.inode for entry in tree.values())
    assert_no_problems(
        [
            f"{path!r} ({entry.inode:x}) has nlink {entry.nlink} and {counts[entry.inode]} links"
            for path, entry in tree.items()
            if max(entry.nlink, entry.is_directory) != counts[entry.inode]
        ],
        "wrong link counts",
    )


def assert_no_inode_reuse(cluster, tree):
    """Checks the inode tables against every inode in use, then creates and removes files on every rank."""
    used_inodes = {entry.inode for entry in tree.values()} | list_used_inodes(cluster)
    cluster.flush_journals()
    for rank in range(cluster.rank_count):
        free_ranges = read_free_inodes(cluster, rank)
        assert_no_problems(
            [f"{inode:x}" for inode in used_inodes if any(inode in free for free in free_ranges)],
            f"inodes in use are free in the table of rank {rank}",
        )
    with cluster.mount_client() as client:
        directories = [f"/new-{rank}-{time.time_ns()}" for rank in range(cluster.rank_count)]
        for directory in directories:
            client.make_directories(f"{directory}/first")
        for rank, directory in enumerate(directories):
            cluster.pin_directory(client, directory, rank)
            for index in range(NEW_FILES_PER_RANK):
                client.write_file(f"{directory}/{index}", b"new")
                assert client.get_inode(f"{directory}/{index}") >> 40 == rank + 1
            assert not used_inodes & {status.st_ino for _, status in client.walk_tree(directory)}
            client.remove_tree(directory)


def assert_recovery_changes_nothing(cluster):
    """Flushes, stops and recovers the filesystem, and checks that no dirfrag or data object was written."""
    assert_no_mds_damage(cluster)
    cluster.fail_flushed_filesystem()
    before = read_namespace_versions(cluster)
    cluster.recover_filesystem()
    after = read_namespace_versions(cluster)
    assert_no_problems(
        sorted({f"{pool}/{name}" for (pool, name), _ in before.items() ^ after.items()}),
        "a second recovery changed objects",
    )


def assert_tree_removable(cluster):
    """Removes everything, including lost+found."""
    with cluster.mount_client() as client:
        client.remove_tree("/")
    assert list(cluster.snapshot_tree()) == ["/"]
    assert_no_mds_damage(cluster)


def assert_usable(cluster, recover_again=True):
    """Runs every check, and returns the tree as it was before them. The last check deletes all files."""
    assert_ranks_active(cluster)
    tree = cluster.snapshot_tree()
    assert_link_counts(tree)
    assert_scrub_clean(cluster)
    if recover_again:
        assert_recovery_changes_nothing(cluster)
    assert_no_inode_reuse(cluster, tree)
    # The journals were flushed meanwhile, so this also detects a purge of a file that is still linked.
    assert_trees_equal(cluster.snapshot_tree(), tree)
    assert_tree_removable(cluster)
    return tree
