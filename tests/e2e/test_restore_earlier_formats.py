"""`restore-attributes` works on the jobs that earlier releases have stored."""

import pytest

from harness import damage, golden
from harness.process import get_ceph_major_version
from harness.restore import create_entries, get_ownership, restore_attributes, write_listing, write_rows
from test_upgrade import run_previous_release

ALICE, BOB, GROUP = 1001, 1002, 2001


@pytest.mark.parametrize("archive_name", ["format-1", "format-2", "format-3-released"])
def test_losses_of_an_earlier_format_are_restored(cluster, archive_name):
    """Only the replaced job 1 has reported them."""
    golden.import_state(cluster, golden.extract_archive(cluster, archive_name) / "repaired")
    # A further data pool makes job 1 stale, so its repair stays.
    cluster.run_monitor_command("osd pool create", pool="further", pg_num=1)
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="further")
    cluster.recover_filesystem()
    assert "/published/file" not in [
        record["path"] for record in cluster.read_audit_log() if record["code"] == "attributes-lost"
    ]
    assert restore_attributes(cluster, "--infer")[1]["/published/file"] == "not-private"
    rows = [{"path": "/published/file", "owner": ALICE, "group": GROUP, "mode": "640"}]
    restore_attributes(
        cluster, "--listing", write_rows(cluster.directory / "rows.csv", rows), "--listing-without-acls"
    )
    assert get_ownership(cluster.snapshot_tree()["/published/file"]) == (ALICE, GROUP, 0o640)


@pytest.mark.skipif(get_ceph_major_version() > 16, reason="release 0.1.0 builds only on Debian 12")
@pytest.mark.timeout(1800)
def test_job_of_format_1_with_applied_hints_is_restored(cluster):
    with cluster.mount_client() as client:
        entries = [("/d/", ALICE, GROUP, 0o775), ("/d/a", BOB, GROUP, 0o600), ("/d/b", BOB, GROUP, 0o600)]
        client.call_function(create_entries, entries)
    original = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, original["/d"].inode)
    damage.overwrite_journal(cluster, 0)
    run_previous_release(cluster, "recover", "--yes", "--infer-owners")
    cluster.wait_until_active()
    with cluster.mount_client() as client:
        assert client.lstat("/d/a").st_uid == ALICE
        client.chmod("/d/b", 0o400)
    listing_path = write_listing(cluster.directory / "listing.csv", original)
    assert restore_attributes(cluster, "--listing", listing_path) == ({"/d/a"}, {"/d/b": "changed"})
    assert get_ownership(cluster.snapshot_tree()["/d/a"]) == (BOB, GROUP, 0o600)
