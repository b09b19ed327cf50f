"""A client sets a file's mtime after its last write, as `cp -p` and `rsync -t` do. Nothing is damaged."""

import os

import pytest

EXPLICIT_MTIME = 1_000_000_000


@pytest.mark.parametrize("recovery", ["recover", "replay"])
def test_synced_explicit_mtime_is_kept(cluster, recovery):
    client = cluster.mount_client()
    descriptor = client.open("/open", os.O_CREAT | os.O_WRONLY, 0o644)
    client.write(descriptor, b"data", 0)
    client.fsync(descriptor, 0)
    client.utime("/open", (EXPLICIT_MTIME, EXPLICIT_MTIME))
    # A file that is renamed directly after its close keeps its client_ranges.
    client.write_file("/temporary", b"data")
    client.utime("/temporary", (EXPLICIT_MTIME, EXPLICIT_MTIME))
    client.rename("/temporary", "/closed")
    client.sync_fs()
    cluster.fail_filesystem()

    if recovery == "recover":
        cluster.recover_filesystem()
    else:
        # Unlike replay_journals, this lets the client reconnect.
        cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
        cluster.wait_until_active()

    with cluster.mount_client() as reader:
        mtimes = {path: reader.lstat(path).st_mtime.timestamp() for path in ("/open", "/closed")}
    assert mtimes == dict.fromkeys(mtimes, EXPLICIT_MTIME)
