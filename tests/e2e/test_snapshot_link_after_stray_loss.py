"""A path-restricted client reads a snapshot's deleted hard links after the stray directories were lost."""

import pytest

from harness import objects

STRAY_INODES = range(0x600, 0x60A)


@pytest.mark.parametrize("loses_strays", [True, False], ids=["lost", "control"])
def test_deleted_link_is_readable_with_a_path_restriction(start_cluster, loses_strays):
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
    with cluster.mount_client(conf) as client:
        for name in ("primary", "remote"):
            assert client.read_file(f"/.snap/backup/{name}") == b"content"
