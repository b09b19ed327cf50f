"""A rolled-back rename over a hard link leaves the link's file as the MDS's own rollback does."""

import pytest

from cases.journals import truncate_after_prepare
from harness import damage, objects, scenario
from harness.times import read_times


@pytest.mark.parametrize("uses_recover", [True, False], ids=["recover", "control-replay"])
def test_file_gets_its_link_back_and_keeps_the_prepared_ctime(start_cluster, uses_recover):
    cluster = start_cluster(ranks=2)
    client = cluster.mount_client()
    client.make_directories("/peer/other")
    cluster.pin_directory(client, "/peer", 1)
    client.write_file("/peer/file", b"linked")
    client.link("/peer/file", "/link")
    client.write_file("/source", b"source")
    client.unmount()
    cluster.flush_journals()
    client = cluster.mount_client()
    pool = cluster.open_pool(cluster.metadata_pool)
    names = damage.list_journal_objects(cluster, 0) + damage.list_journal_objects(cluster, 1)[:1]
    saved_objects = {name: objects.read_object(pool, name) for name in names}
    previous_ctime = client.call_function(read_times, "/link")[0]
    client.rename("/source", "/link")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    for name, data in saved_objects.items():
        pool.write_full(name, data)
    truncate_after_prepare(cluster)

    if uses_recover:
        cluster.recover_filesystem()
    else:
        scenario.replay_without_dentry_check(cluster)

    entry = cluster.snapshot_tree()["/link"]
    assert (entry.content, entry.nlink) == (b"linked", 2)
    with cluster.mount_client() as reader:
        assert reader.call_function(read_times, "/link")[0] > previous_ctime
