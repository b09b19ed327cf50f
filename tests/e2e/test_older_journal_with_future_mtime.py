"""One file's mtime in the future pins the rctime of every ancestor. An older journal is still damage."""

import pytest

from harness import damage
from harness.objects import read_object

FUTURE_SECONDS = 4_000_000_000


@pytest.mark.parametrize("mtime", [FUTURE_SECONDS, 10**9], ids=["future", "control"])
def test_older_journal_is_damage_whatever_the_rctime(cluster, mtime):
    """One client stays mounted, so the stored inode table has its preallocated numbers."""
    pool = cluster.open_pool(cluster.metadata_pool)
    client = cluster.mount_client()
    for directory in ("/first", "/second", "/unpacked"):
        client.make_directories(directory)
    client.write_file("/unpacked/file", b"data")
    client.utime("/unpacked/file", (mtime, mtime))
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/first/old", b"data")
    client.sync_fs()
    older_objects = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    client.write_file("/second/stored", b"data")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/second/synced", b"data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for name, data in older_objects.items():
        pool.write_full(name, data)

    summary = cluster.run_nsrebuild("plan").stdout
    assert not summary.startswith("No damage"), f"a future mtime hides an outdated journal: {summary}"


def test_future_mtime_is_no_damage(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/unpacked")
        client.write_file("/unpacked/file", b"data")
        client.utime("/unpacked/file", (FUTURE_SECONDS, FUTURE_SECONDS))
        client.mkdir("/.snap/removed", 0o755)
        client.write_file("/unpacked/second", b"data")
        client.rmdir("/.snap/removed")
    cluster.flush_journals()
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.write_file("/unpacked/third", b"data")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    assert cluster.run_nsrebuild("plan").stdout.startswith("No damage")
