"""A nightly listing from after the repair does not keep a later command from applying the backup."""

import pytest

from harness.restore import create_entries, get_ownership, lose_dirfrags, restore_attributes, write_listing

ALICE, GROUP = 1001, 2001


@pytest.mark.parametrize(
    ("closed_count", "guessed_count"),
    [(12, 0), (9, 0), (12, 20)],
    ids=["control", "few_inodes", "after_infer"],
)
def test_backup_applies_after_a_listing_of_the_repaired_tree(cluster, tmp_path, closed_count, guessed_count):
    """--infer gives the files of /private to Alice as 0600, and leaves those of /shared closed."""
    paths = [f"/shared/f{index}" for index in range(closed_count)]
    paths += [f"/private/f{index}" for index in range(guessed_count)]
    entries = [("/shared/", ALICE, GROUP, 0o775), ("/private/", ALICE, GROUP, 0o700)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries + [(path, ALICE, GROUP, 0o640) for path in paths])
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/shared", "/private"])
    restore_attributes(cluster, "--infer")
    restore_attributes(cluster, "--listing", write_listing(tmp_path / "nightly.csv", cluster.snapshot_tree()))
    restore_attributes(cluster, "--backup", "latest")
    tree = cluster.snapshot_tree()
    ownerships = {get_ownership(tree[path]) for path in paths}
    assert ownerships == {(ALICE, GROUP, 0o640)}, "the repair's own values have precedence over the backup"
