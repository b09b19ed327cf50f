"""The filesystem's own journal is not taken for a foreign one after its data pool was copied."""

import pytest

from harness.mds_map import recreate_mds_map


@pytest.mark.parametrize("is_flushed", [False, True], ids=["journaled", "control"])
def test_own_journal_is_replayed_with_a_copy_of_the_data_pool(start_cluster, is_flushed):
    cluster = start_cluster(conf={"mon_allow_pool_delete": True})
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/stored", b"stored")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/synced", b"synced")
    if is_flushed:
        cluster.fail_flushed_filesystem()
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    export_path = cluster.directory / "data.export"
    cluster.run_tool("rados", "--pool", cluster.data_pool, "export", export_path)
    cluster.run_monitor_command("osd pool create", pool="copy", pg_num=4)
    cluster.run_tool("rados", "--pool", "copy", "import", export_path)
    recreate_mds_map(cluster, "copy")
    pool = cluster.data_pool
    cluster.run_monitor_command("osd pool delete", pool=pool, pool2=pool, yes_i_really_really_mean_it=True)

    result = cluster.recover_filesystem(expected_code=None)

    assert "that of another filesystem" not in result.stderr, "the filesystem's own journal is refused"
    assert result.returncode == 0
    tree = cluster.snapshot_tree()
    assert [tree[f"/project/{name}"].content for name in ("stored", "synced")] == [b"stored", b"synced"]
