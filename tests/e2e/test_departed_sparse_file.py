"""A file without objects is renamed in a journal that is then lost. Its size does not show a purge."""

import pytest

from harness import damage


@pytest.mark.parametrize("size", [1 << 20, 0], ids=["sparse", "control"])
def test_renamed_file_without_objects_is_kept_or_reported(start_cluster, size):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project/images")
        client.write_file("/project/other", b"other")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/first", b"The client's check of its permissions creates an object.")
        client.write_file("/project/disk")
        client.truncate("/project/disk", size)
        inode = client.get_inode("/project/disk")
    with cluster.mount_client() as client:
        cluster.pin_directory(client, "/project", 1)
        client.rename("/project/disk", "/project/images/disk")
        client.chmod("/project/other", 0o640)
    # Trimming an earlier log segment stores the dirfrag in the same way.
    cluster.run_mds_command(1, "flush_path", path="/project/other")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)

    cluster.recover_filesystem()

    records = cluster.read_audit_log()
    findings = [(record["code"], record.get("path")) for record in records]
    inodes = [entry.inode for entry in cluster.snapshot_tree().values()]
    inodes += [int(record["inode"], 16) for record in records]
    print(findings, sorted(cluster.snapshot_tree()))
    assert inode in inodes, f"the file has vanished without a finding: {findings}"
