"""The audit log has the paths that users knew for entries that were deleted under a snapshot."""


def test_deleted_directory_is_reported_as_removed_at_its_path(cluster):
    client = cluster.mount_client()
    client.make_directories("/work/task")
    client.write_file("/work/task/out.vcf", b"content")
    inodes = {path: client.get_inode(path) for path in ("/work/task", "/work/task/out.vcf")}
    client.sync_fs()
    client.mkdir("/.snap/daily", 0o755)
    cluster.flush_journals()
    client.remove_tree("/work/task")
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.recover_filesystem()

    records = cluster.read_audit_log()
    assert [record for record in records if record["code"] == "moved"] == []
    assert {
        record["previous_path"]: int(record["inode"], 16)
        for record in records
        if record["code"] in ("dentry-removed", "deleted")
    } == inodes
