"""An older copy of a journal is damage, whichever directories have changed since."""

import pytest

from harness import damage
from harness.objects import read_object


@pytest.mark.parametrize("directory", ["/second", "/first"])
def test_older_journal_is_damage_if_later_work_is_in_another_directory(cluster, directory):
    """The older journal has a creation in /first. The control does the later work there too.

    One client stays mounted, so the stored inode table has its preallocated numbers.
    """
    pool = cluster.open_pool(cluster.metadata_pool)
    client = cluster.mount_client()
    client.make_directories("/first")
    client.make_directories("/second")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/first/old", b"data")
    client.sync_fs()
    older_objects = {name: read_object(pool, name) for name in damage.list_journal_objects(cluster, 0)}
    client.write_file(f"{directory}/stored", b"data")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file(f"{directory}/synced", b"data")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for name, data in older_objects.items():
        pool.write_full(name, data)

    summary = cluster.run_nsrebuild("plan").stdout
    assert not summary.startswith("No damage"), f"an outdated journal has the verdict No damage: {summary}"
