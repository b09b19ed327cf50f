"""`report` and `explain` must omit a replaced job's unpublished findings that no longer apply."""

import pytest

from cases import create_files
from harness import damage, faults, objects
from harness.mount import Mount
from harness.report import list_reported_paths, read_report_rows
from test_report_of_replaced_job import requires_fuse

pytestmark = requires_fuse
UID = 1001


def lose_private_dentry(cluster):
    """Returns the name of /home's dirfrag object, and the removed omap value of /home/file."""
    with cluster.mount_client() as client:
        client.mkdir("/home", 0o700)
        client.write_file("/home/file", b"data", mode=0o600)
        for path in ("/home", "/home/file"):
            client.chown(path, UID, UID)
        create_files(client, "/urgent/lost", 1)
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/urgent/lost"].inode)
    object_name = objects.format_object_name(tree["/home"].inode)
    value = objects.read_omap(cluster.open_pool(cluster.metadata_pool), object_name)["file_head"]
    damage.set_omap_value(cluster, object_name, "file_head", None)
    return object_name, value


def publish_urgent_subtree(cluster, has_mount_write, *plan_options):
    """With `has_mount_write`, --restart keeps the job's writes. Otherwise it rolls them back."""
    cluster.run_nsrebuild("plan", *plan_options)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/urgent")
    if has_mount_write:
        with Mount(cluster, "--read-write") as mount:
            (mount / "urgent/new_file").touch()


@pytest.mark.parametrize("has_mount_write", [True, False], ids=["kept", "control"])
def test_unpublished_inference_is_not_explained(cluster, has_mount_write):
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, has_mount_write, "--infer-owners")
    assert "owner-inferred" in cluster.run_nsrebuild("explain", "/home/file").stdout

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree()["/home/file"].uid == 0
    assert "owner-inferred" not in cluster.run_nsrebuild("explain", "/home/file").stdout


@pytest.mark.parametrize("has_mount_write", [True, False], ids=["kept", "control"])
def test_restored_dentry_is_not_reported_as_lost(cluster, has_mount_write):
    object_name, value = lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, has_mount_write)
    damage.set_omap_value(cluster, object_name, "file_head", value)

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree()["/home/file"].uid == UID
    assert list_reported_paths(cluster, "attributes-lost") == ["/urgent/lost/f0"]


@pytest.mark.parametrize("resets_journal", [True, False], ids=["kept", "rolled-back"])
def test_findings_of_a_written_and_uncommitted_directory_stay_with_its_writes(cluster, resets_journal):
    """Another program's write to a journal prevents the rollback of the interrupted publication."""
    lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True, "--infer-owners")
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["publish"], "publish", "--yes")
    command.kill()
    command.wait()
    if resets_journal:
        cluster.reset_journal("--force")

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree()["/home/file"].uid == (UID if resets_journal else 0)
    assert ("owner-inferred" in cluster.run_nsrebuild("explain", "/home/file").stdout) == resets_journal


def test_finding_is_unconfirmed_after_a_killed_publisher(cluster):
    """The restored dentry would also have replaced one that the publisher had written."""
    object_name, value = lose_private_dentry(cluster)
    publish_urgent_subtree(cluster, True)
    command = faults.start_until_logged(cluster, faults.WRITE_LOG_LINE, "publish", "--yes", "--subtree=/home")
    command.kill()
    command.wait()
    assert not objects.read_omap(cluster.open_pool(cluster.metadata_pool), object_name)
    damage.set_omap_value(cluster, object_name, "file_head", value)

    cluster.recover_filesystem("--restart")

    assert cluster.snapshot_tree()["/home/file"].uid == UID
    details = {row["path"]: row["detail"] for row in read_report_rows(cluster, "attributes-lost")}
    assert {path: "unconfirmed: job 1" in detail for path, detail in details.items()} == {
        "/home/file": True,
        "/urgent/lost/f0": False,
    }
    assert "unconfirmed: job 1" in cluster.run_nsrebuild("explain", "/home/file").stdout
