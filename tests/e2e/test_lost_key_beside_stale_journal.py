"""A dirfrag has lost keys, and the journaled names happen to complete its count."""

import pytest

from harness import damage
from harness.objects import format_object_name, read_omap


def list_findings(cluster):
    return [(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()]


@pytest.mark.parametrize("has_stale_name", [True, False], ids=["stale-name", "control"])
@pytest.mark.parametrize("lost_name", ["file", "link"])
def test_lost_key_is_reported_after_an_export(start_cluster, lost_name, has_stale_name):
    """Rank 0's journal has the creation of a file that rank 1 has since removed, and trimmed."""
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"records")
        client.write_file("/project/other", b"other")
        client.write_file("/target", b"target")
        client.link("/target", "/project/link")
        directory_inode = client.get_inode("/project")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.write_file("/project/temporary")
        cluster.pin_directory(client, "/project", 1)
        client.unlink("/project/temporary")
    cluster.flush_journals([1] if has_stale_name else [0, 1])
    with cluster.mount_client() as client:
        client.chmod("/project/other", 0o640)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dentry(cluster, directory_inode, lost_name)

    summary = cluster.run_nsrebuild("plan").stdout
    cluster.recover_filesystem()

    tree, findings = cluster.snapshot_tree(), list_findings(cluster)
    print(summary, sorted(tree), findings)
    assert not summary.startswith("No damage"), f"a lost dentry gets the verdict: {summary}"
    if lost_name == "file":
        assert "/project/file" in tree, f"the file has lost its name: {sorted(tree)}"
    else:
        assert ("entries-missing", "/project") in [finding[:2] for finding in findings]


@pytest.mark.parametrize("is_journaled", [True, False], ids=["journaled", "control"])
def test_snapshot_is_incomplete_after_the_loss_of_all_keys(cluster, is_journaled):
    """The journal has the only head entry. The other lost key is a snapshot dentry."""
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/deleted", b"records")
        client.write_file("/project/log", b"log")
        directory_inode = client.get_inode("/project")
        client.sync_fs()
        client.mkdir("/project/.snap/nightly", 0o755)
        client.unlink("/project/deleted")
    cluster.wait_until_purged()
    with cluster.mount_client() as client:
        if is_journaled:
            client.chmod("/project/log", 0o640)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    name = format_object_name(directory_inode)
    for key in read_omap(cluster.open_pool(cluster.metadata_pool), name):
        damage.set_omap_value(cluster, name, key, None)

    summary = cluster.run_nsrebuild("plan").stdout
    cluster.recover_filesystem()

    tree, findings = cluster.snapshot_tree("/project/.snap/nightly"), list_findings(cluster)
    print(summary, sorted(tree), findings)
    assert "/project/.snap/nightly/deleted" in tree or "snapshot-incomplete" in [
        finding[0] for finding in findings
    ], f"the snapshot lacks a file without a finding: {summary}"
