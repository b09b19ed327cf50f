"""This build opens the jobs that earlier releases stored. capture_golden_jobs.py describes the archives.

If a test fails, the build has changed a stored format. Fix the build; never capture an archive again.
"""

import json

import pytest

from harness import golden
from harness.checks import assert_usable
from harness.faults import EXIT_REFUSED, hash_pool
from harness.mount import Mount, is_fuse_accessible

ARCHIVE_NAMES = ["format-1", "format-2", "format-3", "format-3-released", "engine-format-2"]


@pytest.fixture(params=ARCHIVE_NAMES)
def states(request, cluster):
    return golden.extract_archive(cluster, request.param)


def assert_contains(actual, expected, path=""):
    """Requires equality, except that a later release may add keys to any JSON object."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value, f"{path}/{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, value in enumerate(expected):
            assert_contains(actual[index], value, f"{path}/{index}")
    else:
        assert actual == expected, path


def import_and_query_job(cluster, directory):
    golden.import_state(cluster, directory)
    expected = json.loads((directory / "answers.json").read_text())
    if outcome := expected["status"].get("outcome"):  # Its advised command has the options of the query.
        expected["status"]["outcome"] = outcome.replace("publish`", "publish --fs cephfs`")
    assert_contains(golden.query_job(cluster, expected["explain"]), expected)


def test_repaired_job_is_undone(cluster, states):
    golden.import_state(cluster, states / "damaged")
    damaged_hashes = [hash_pool(cluster, pool) for pool in golden.FILESYSTEM_POOLS]
    import_and_query_job(cluster, states / "repaired")
    assert hash_pool(cluster, cluster.metadata_pool) != damaged_hashes[0]
    cluster.run_nsrebuild("report", "--output", cluster.directory / "report.html")
    cluster.run_nsrebuild("undo")
    assert [hash_pool(cluster, pool) for pool in golden.FILESYSTEM_POOLS] == damaged_hashes
    cluster.run_nsrebuild("cleanup")


def assert_restart_required(cluster, states, *command):
    hashes = [hash_pool(cluster, pool) for pool in golden.FILESYSTEM_POOLS]
    for arguments in (("publish", "--yes"), command):
        assert "--restart" in cluster.run_nsrebuild(*arguments, expected_code=EXIT_REFUSED).stderr
        assert [hash_pool(cluster, pool) for pool in golden.FILESYSTEM_POOLS] == hashes


def test_new_job_keeps_the_earlier_audit_log(cluster, states):
    import_and_query_job(cluster, states / "repaired")
    audit_log = cluster.run_nsrebuild("audit").stdout
    assert_restart_required(cluster, states, "recover", "--yes")
    # The import has changed the PG versions that the job recorded, which must not stop its replacement.
    cluster.recover_filesystem("--restart")
    assert cluster.query_nsrebuild("status")["job"] == 2
    assert cluster.snapshot_tree()["/fenced/file"].size == 4
    assert cluster.run_nsrebuild("audit", "--job", 1).stdout == audit_log


def test_successor_of_a_kept_repair_stops_for_the_client_check(cluster, states):
    """The repair has reset a damaged journal. A further data pool makes it stale, so it stays."""
    golden.import_state(cluster, states / "repaired")
    cluster.run_monitor_command("osd pool create", pool="further", pg_num=1)
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="further")
    assert "may be unlisted" in cluster.recover_without_answer().stderr


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_mount_writes_are_read_and_survive_the_required_restart(cluster, states):
    import_and_query_job(cluster, states / "mounted")
    (cluster.directory / "unused").mkdir()
    assert_restart_required(cluster, states, "mount", "--read-write", cluster.directory / "unused")
    with Mount(cluster) as mount:
        assert (mount / "published/file").read_bytes() == b"data"
        assert (mount / "published/new").read_bytes() == b"new"
        inode = (mount / "published/new").stat().st_ino
    cluster.recover_filesystem("--restart")
    with cluster.mount_client() as client:
        assert client.read_file("/published/new") == b"new"
        assert client.get_inode("/published/new") == inode
        client.write_file("/published/newer", b"")
        assert client.get_inode("/published/newer") != inode
    assert_usable(cluster)
