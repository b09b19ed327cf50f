"""A successor accepts the own journal after a job has rewritten the backtraces in a copy of the data pool."""

from harness.mds_map import recreate_mds_map
from harness.mount import Mount
from harness.replacement import resumed_and_replaced


@resumed_and_replaced
def test_own_journal_is_accepted_after_a_partial_publication(start_cluster, options):
    cluster = start_cluster(conf={"mon_allow_pool_delete": True})
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.make_directories("/other")
        client.write_file("/project/stored", b"stored")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/synced", b"synced")
        client.write_file("/other/synced", b"other")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    export_path = cluster.directory / "data.export"
    cluster.run_tool("rados", "--pool", cluster.data_pool, "export", export_path)
    cluster.run_monitor_command("osd pool create", pool="copy", pg_num=4)
    cluster.run_tool("rados", "--pool", "copy", "import", export_path)
    recreate_mds_map(cluster, "copy")
    pool = cluster.data_pool
    cluster.run_monitor_command("osd pool delete", pool=pool, pool2=pool, yes_i_really_really_mean_it=True)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/project")
    with Mount(cluster, "--read-write") as mount:
        (mount / "project/stored").chmod(0o600)  # The write prevents the rollback of the job.

    result = cluster.recover_filesystem(*options, expected_code=None)

    assert "that of another filesystem" not in result.stderr, "the filesystem's own journal is refused"
    assert result.returncode == 0
    tree = cluster.snapshot_tree()
    assert [tree[f"/{name}/synced"].content for name in ("project", "other")] == [b"synced", b"other"]
