"""The lost attributes that only a replaced job records stay known after the reopening."""

import pytest

from harness import damage
from harness.faults import EXIT_REFUSED
from harness.mount import Mount
from harness.objects import format_object_name, read_omap
from harness.process import wait_until
from harness.restore import create_entries, get_ownership

USER = 1001
LOST_FILE = "/home/user/work/run/file"
SUCCESS_MESSAGE = "No inode with lost attributes is still closed"


def recover_after_mount_write(cluster, is_replaced):
    """The mount's write keeps job 1's repair, so with `is_replaced` job 2 has no `attributes-lost`."""
    directories = ("/home/user/", "/home/user/work/", "/home/user/work/run/")
    with cluster.mount_client() as client:
        client.call_function(
            create_entries,
            [
                ("/home/", 0, 0, 0o755),
                *((path, USER, USER, 0o700) for path in directories),
                (LOST_FILE, USER, USER, 0o644),
            ],
        )
        directory_inode = client.get_inode("/home/user/work/run")
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        (mount / "home/new").write_bytes(b"data")
    cluster.recover_filesystem("--keep-offline")
    cluster.recover_filesystem(*["--restart"] * is_replaced)


def assert_no_false_success(cluster, path):
    """The command restores `path`, refuses, or names a job to repeat it with."""
    result = cluster.run_nsrebuild("restore-attributes", "--yes", "--backup", "latest", expected_code=None)
    is_restored = get_ownership(cluster.snapshot_tree()[path]) == (USER, USER, 0o644)
    claims_success = SUCCESS_MESSAGE in result.stdout and "--job" not in result.stdout
    assert is_restored or not claims_success, "restore-attributes reports success for a root-only file"


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
def test_user_renames_an_ancestor_and_its_dirfrag_is_stored_before_its_backtrace(cluster, is_replaced):
    recover_after_mount_write(cluster, is_replaced)
    with cluster.mount_client() as client:
        client.rename("/home/user/work", "/home/user/renamed")
        home_inode = client.get_inode("/home/user")
    cluster.run_mds_command(0, "dirfrag split", path="/home/user", frag="0/0", bits=1)
    pool = cluster.open_pool(cluster.metadata_pool)
    wait_until(
        lambda: not read_omap(pool, format_object_name(home_inode)), "the MDS has emptied the split dirfrag"
    )

    assert_no_false_success(cluster, LOST_FILE.replace("work", "renamed"))


@pytest.mark.parametrize("deletes_job", [False, True], ids=["control", "deleted"])
def test_cleanup_of_the_replaced_job(cluster, deletes_job):
    recover_after_mount_write(cluster, is_replaced=True)
    cluster.run_nsrebuild("audit", "--job", 1)
    if deletes_job:
        cluster.run_nsrebuild("cleanup", "--job", 1, expected_code=None)

    assert_no_false_success(cluster, LOST_FILE)


@pytest.mark.parametrize("is_replaced", [False, True], ids=["control", "replaced"])
def test_second_recovery_before_the_restoration(cluster, is_replaced):
    recover_after_mount_write(cluster, is_replaced)
    cluster.fail_flushed_filesystem()
    cluster.recover_filesystem()

    assert_no_false_success(cluster, LOST_FILE)


def test_replaced_job_is_deleted_after_its_successor(cluster):
    recover_after_mount_write(cluster, is_replaced=True)
    for job_number in (1, 2):
        cluster.run_nsrebuild("audit", "--job", job_number)
    assert (
        "cleanup --job 2" in cluster.run_nsrebuild("cleanup", "--job", 1, expected_code=EXIT_REFUSED).stderr
    )
    for job_number in (2, 1):
        cluster.run_nsrebuild("cleanup", "--job", job_number)


def test_inference_follows_a_renamed_ancestor(cluster):
    recover_after_mount_write(cluster, is_replaced=True)
    with cluster.mount_client() as client:
        client.rename("/home/user/work", "/home/user/renamed")
    cluster.flush_journals()
    cluster.run_nsrebuild("restore-attributes", "--yes", "--infer")
    assert cluster.snapshot_tree()[LOST_FILE.replace("work", "renamed")].uid == USER
