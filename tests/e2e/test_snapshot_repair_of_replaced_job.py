"""A replaced job has written only a part of the dentries that keep an inode in its snapshots."""

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap
from harness.replacement import resumed_and_replaced, write_through_mount
from test_mount_damaged_replaced_plan import delete_runs
from test_snapshot_access import OWNER_UID, read_as_other_user

INFERRED_PATH = "/site/.snap/nightly/shared/study/file"


def publish_shared_directory(start_cluster, keeps_prior_primary=False):
    """The history of test_directory_that_returns_under_a_wrong_name_is_root_only, below /site.

    The snapshot had `study` only in the private directory. The plan infers it at its former, public name.
    With `keeps_prior_primary`, /site/archive is unwritten, as after release 0.4.0.
    """
    cluster = start_cluster(device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/scratch", "/site/shared/study"):
            client.make_directories(directory)
        client.write_file("/site/shared/study/file", b"public")
        client.chown("/site/shared/study", OWNER_UID, OWNER_UID)
        for path in ("/site/private", "/site/archive"):
            client.mkdir(path, 0o700)
        lost_inodes = [client.get_inode(path) for path in ("/site/shared", "/site/private")]
        archive_object = format_object_name(client.get_inode("/site/archive"))
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename("/site/shared/study", "/site/private/study")
        client.write_file("/site/private/study/file", b"secret")
        client.sync_fs()
        client.mkdir("/site/.snap/nightly", 0o755)
        client.rename("/site/private/study", "/site/archive/study")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *lost_inodes)
    cluster.run_nsrebuild("plan")
    prior_primary = read_omap(cluster.open_pool(cluster.metadata_pool), archive_object)["study_head"]
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/site/shared")
    write_through_mount(cluster, "/scratch/new")
    if keeps_prior_primary:
        damage.set_omap_value(cluster, archive_object, "study_head", prior_primary)
    return cluster


@resumed_and_replaced
def test_inferred_directory_stays_root_only(start_cluster, options):
    cluster = publish_shared_directory(start_cluster)

    cluster.recover_filesystem(*options)

    assert INFERRED_PATH in cluster.snapshot_tree("/site/.snap/nightly")
    assert read_as_other_user(cluster, INFERRED_PATH) is None


def test_inferred_directory_stays_root_only_without_the_replaced_plan(start_cluster):
    cluster = publish_shared_directory(start_cluster)
    delete_runs(cluster, cluster.query_nsrebuild("status")["rados_namespace"])

    cluster.recover_filesystem("--restart")

    assert INFERRED_PATH in cluster.snapshot_tree("/site/.snap/nightly")
    assert read_as_other_user(cluster, INFERRED_PATH) is None


def test_unwritten_restriction_is_inherited_through_two_replacements(start_cluster):
    cluster = publish_shared_directory(start_cluster, keeps_prior_primary=True)
    cluster.run_nsrebuild("plan", "--restart", "--yes", "--prefer-dentries")
    write_through_mount(cluster, "/scratch/second")

    cluster.recover_filesystem("--restart")

    assert INFERRED_PATH in cluster.snapshot_tree("/site/.snap/nightly")
    assert read_as_other_user(cluster, INFERRED_PATH) is None


def publish_unrelated_subtree(start_cluster, is_journal_lost):
    """The head object of /project/table is lost, so the plan moves the file to lost+found."""
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        for directory in ("/project", "/scratch"):
            client.make_directories(directory)
        client.write_file("/project/other", b"other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/table", b"old")
        client.chown("/project/table", OWNER_UID, OWNER_UID)
        client.sync_fs()
        client.mkdir("/project/.snap/first", 0o755)
        client.write_file("/project/table", b"new")
    with cluster.mount_client() as client:
        client.mkdir("/project/.snap/second", 0o755)
        inode = client.get_inode("/project/table")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, [format_object_name(inode)], cluster.data_pool)
    if is_journal_lost:
        damage.delete_journal(cluster, 1)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/scratch")
    write_through_mount(cluster, "/scratch/new")
    return cluster


@resumed_and_replaced
@pytest.mark.parametrize(
    "is_journal_lost", [False, True], ids=["complete-journals", "lost-journal-of-idle-rank"]
)
def test_file_that_only_a_journal_has_stays_in_its_snapshot(start_cluster, is_journal_lost, options):
    cluster = publish_unrelated_subtree(start_cluster, is_journal_lost)

    cluster.recover_filesystem(*options)

    entry = cluster.snapshot_tree("/project/.snap/second").get("/project/.snap/second/table")
    assert entry and (entry.uid, entry.mode) == (OWNER_UID, 0o644)
