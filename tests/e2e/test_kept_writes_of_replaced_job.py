"""The successor of a job whose writes stay because a mount has written."""

import os

import pytest

from harness import damage
from harness.mount import Mount, is_fuse_accessible
from harness.process import get_ceph_major_version
from harness.report import read_report_rows
from test_upgrade import SECOND_UID, build_previous_release, lose_private_file_in_shared_directory

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
with_and_without_mount_write = pytest.mark.parametrize(
    "has_mount_write", [True, False], ids=["mount-write", "control"]
)
requires_previous_release = pytest.mark.skipif(
    get_ceph_major_version() > 16, reason="release 0.1.0 builds only on Debian 12"
)


def publish_directories(cluster, has_mount_write, *plan_options):
    cluster.run_nsrebuild("plan", *plan_options)
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/")
    if has_mount_write:
        with Mount(cluster, "--read-write") as mount:
            (mount / "unrelated").write_bytes(b"data")


@with_and_without_mount_write
@requires_previous_release
@pytest.mark.timeout(1800)
def test_private_file_of_a_format_1_job_is_restricted(cluster, has_mount_write):
    lose_private_file_in_shared_directory(cluster)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "program_path", build_previous_release())
        publish_directories(cluster, has_mount_write, "--infer-owners")
    cluster.recover_filesystem("--restart", "--infer-owners")
    entry = cluster.snapshot_tree()["/shared/secret"]
    assert entry.uid in (0, SECOND_UID) and entry.mode == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
@requires_previous_release
@pytest.mark.timeout(1800)
def test_owner_that_the_mount_has_set_stays(cluster):
    lose_private_file_in_shared_directory(cluster)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "program_path", build_previous_release())
        publish_directories(cluster, False, "--infer-owners")
        with Mount(cluster, "--read-write") as mount:
            os.chown(mount / "shared/secret", SECOND_UID, SECOND_UID)
    cluster.recover_filesystem("--restart")
    assert cluster.snapshot_tree()["/shared/secret"].uid == SECOND_UID


@with_and_without_mount_write
def test_report_counts_the_findings_of_the_replaced_job(cluster, has_mount_write):
    lose_private_file_in_shared_directory(cluster)
    damage.overwrite_journal(cluster, 0, include_header=True)
    publish_directories(cluster, has_mount_write)
    cluster.recover_filesystem("--keep-offline")
    summary = cluster.recover_filesystem("--restart").stdout
    assert "journal-damaged" in summary and "attributes-lost" in summary
    codes = [row["code"] for row in read_report_rows(cluster)]
    assert [codes.count(code) for code in ("journal-damaged", "subtree-uncertain", "attributes-lost")] == [
        1,
        1,
        1,
    ]
    replaced_jobs = [entry["job"] for entry in cluster.query_nsrebuild("status")["replaced_plans"]]
    assert replaced_jobs == [1] * has_mount_write
