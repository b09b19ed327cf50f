"""An overwrite in an erasure-coded pool must keep the other bytes of a file whose size a recovery has set."""

import os
import random

import pytest

from harness import damage
from test_cluster_settings import add_erasure_coded_pool

CONTENT = random.Random(0).randbytes(1300)


@pytest.mark.parametrize(
    ("fault", "pool", "uses_recover"),
    [
        ("open-file", "coded", True),
        ("lost-dirfrag", "coded", True),
        ("truncated-open-file", "coded", True),
        ("truncated-lost-dirfrag", "coded", True),
        ("open-file", "coded", False),
        ("lost-dirfrag", "cephfs_data", True),
    ],
    ids=[
        "open-file",
        "lost-dirfrag",
        "truncated-open-file",
        "truncated-lost-dirfrag",
        "control-stock-replay",
        "control-replicated",
    ],
)
def test_overwrite_keeps_the_end_of_the_file(start_cluster, fault, pool, uses_recover):
    cluster = start_cluster(osds=3)
    add_erasure_coded_pool(cluster)
    client = cluster.mount_client()
    client.make_directories("/project")
    client.setxattr("/project", "ceph.dir.layout.pool", pool.encode(), 0)
    directory_inode = client.get_inode("/project")
    if fault.startswith("truncated"):
        client.write_file("/project/table", b"earlier contents")
        client.sync_fs()
    descriptor = client.open("/project/table", os.O_CREAT | os.O_WRONLY | os.O_TRUNC, 0o644)
    client.sync_fs()
    client.write(descriptor, CONTENT, 0)
    client.fsync(descriptor, 1)  # fdatasync does not send the size to the MDS.
    if fault.endswith("lost-dirfrag"):
        client.unmount()
        cluster.fail_flushed_filesystem()
        damage.delete_dirfrags(cluster, directory_inode)
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    if uses_recover:
        cluster.recover_filesystem()
    else:
        cluster.replay_journals()
    with cluster.mount_client() as client:
        assert client.read_file("/project/table") == CONTENT
        client.write_file("/project/table", b"header")
        client.write_file("/project/table", b"trailer", len(CONTENT))
    with cluster.mount_client() as client:
        assert client.read_file("/project/table") == b"header" + CONTENT[6:] + b"trailer"
