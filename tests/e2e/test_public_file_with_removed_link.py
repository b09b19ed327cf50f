"""The lost removal of one of several hard links does not close a file whose names are all public.

The file, its directory and its journal are intact.
"""

import stat

import pytest

from harness import damage


def recover_after_removal(start_cluster, link_count):
    cluster = start_cluster(ranks=2, device_access=True)
    with cluster.mount_client() as client:
        client.make_directories("/packages")
        client.make_directories("/environments/keep")
        client.write_file("/packages/library", b"public code")
        cluster.pin_directory(client, "/environments", 1)
        for index in range(link_count):
            client.link("/packages/library", f"/environments/library{index}")
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.unlink("/environments/library0")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 1)
    print(cluster.recover_filesystem().stdout)
    print([(record["code"], record.get("path"), record.get("detail")) for record in cluster.read_audit_log()])
    return cluster


@pytest.mark.parametrize("link_count", [2, 1], ids=["two-links", "control-one-link"])
def test_public_file_keeps_its_mode(start_cluster, link_count):
    cluster = recover_after_removal(start_cluster, link_count)
    with cluster.mount_client() as client:
        mode = stat.S_IMODE(client.lstat("/packages/library").st_mode)
    assert oct(mode) == "0o644", "an intact public file is closed"
