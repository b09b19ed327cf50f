"""A snapshot's deleted hard links, after the stray directories were lost.

The lost stray had the path that decides a restricted client's access. That may have been any link's.
"""

import pytest

from harness import objects
from test_snapshots import list_finding_paths

STRAY_INODES = range(0x600, 0x60A)


@pytest.mark.parametrize("loses_strays", [True, False], ids=["lost", "control"])
def test_deleted_links_stay_readable_and_admit_no_restricted_client_by_a_guess(start_cluster, loses_strays):
    cluster = start_cluster(cephx=True)
    keyring_path = cluster.directory / "user.keyring"
    cluster.run_tool("ceph", "fs", "authorize", "cephfs", "client.user", "/project", "rw", "-o", keyring_path)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/primary", b"content")
        client.link("/project/primary", "/project/remote")
        client.mkdir("/project/.snap/backup", 0o755)
        client.unlink("/project/remote")
        client.unlink("/project/primary")
    cluster.fail_flushed_filesystem()
    if loses_strays:
        stray_names = {objects.format_object_name(inode) for inode in STRAY_INODES}
        for name in stray_names.intersection(cluster.list_objects(cluster.metadata_pool)):
            cluster.open_pool(cluster.metadata_pool).remove_object(name)
    cluster.recover_filesystem()

    conf = {"id": "user", "keyring": str(keyring_path), "client_mountpoint": "/project"}
    with cluster.mount_client() as administrator, cluster.mount_client(conf) as client:
        for name in ("primary", "remote"):
            assert administrator.read_file(f"/project/.snap/backup/{name}") == b"content"
            if loses_strays:
                with pytest.raises(PermissionError):
                    client.read_file(f"/.snap/backup/{name}")
            else:
                assert client.read_file(f"/.snap/backup/{name}") == b"content"
    expected_paths = ["/project/.snap/backup"] if loses_strays else []
    assert list_finding_paths(cluster, "snapshot-incomplete") == expected_paths
