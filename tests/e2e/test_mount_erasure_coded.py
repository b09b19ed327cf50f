"""A client's overwrite in an erasure-coded pool keeps the rest of a file that the mount has changed."""

import errno
import os
import random

import pytest

from harness.mount import Mount, is_fuse_accessible
from test_cluster_settings import add_erasure_coded_pool

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

SIZES = (1300, (5 << 20) + 3000)


def test_overwrite_keeps_the_end_of_a_file_whose_size_the_mount_has_set(start_cluster):
    cluster = start_cluster(osds=3)
    add_erasure_coded_pool(cluster)
    content = random.Random(0).randbytes(6 << 20)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.setxattr("/project", "ceph.dir.layout.pool", b"coded", 0)
        for size in SIZES:
            client.write_file(f"/project/appended.{size}", content[: size - 100])
            client.write_file(f"/project/shortened.{size}", content)
            client.write_file(f"/project/regrown.{size}", content)
            client.write_file(f"/project/rewritten.{size}", content)
        client.write_file("/project/truncated", content)
        # The object gets the truncate_seq only if it exists, and a read waits until the MDS has sent it.
        client.sync_fs()
        client.truncate("/project/truncated", 1300)
        client.read_file("/project/truncated")
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")

    expected = {"truncated": content[:1300]}
    with Mount(cluster, "--read-write") as mount:
        for size in SIZES:
            with (mount / f"project/appended.{size}").open("ab") as file:
                file.write(content[size - 100 : size])
            os.truncate(mount / f"project/shortened.{size}", size)
            for name in ("created", "rewritten"):
                (mount / f"project/{name}.{size}").write_bytes(content[:size])
            for name in ("appended", "shortened", "created", "rewritten"):
                expected[f"{name}.{size}"] = content[:size]
            for regrown_size in (size - 100, size):
                os.truncate(mount / f"project/regrown.{size}", regrown_size)
            expected[f"regrown.{size}"] = content[: size - 100] + bytes(100)
        (mount / "project/truncated").chmod(0o600)
        try:
            os.truncate(mount / "project/truncated", 1200)
            expected["truncated"] = content[:1200]
        except OSError as error:
            assert error.errno == errno.EROFS
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        for name, data in expected.items():
            client.write_file(f"/project/{name}", b"header", offset=len(data) - 1000)
    with cluster.mount_client() as client:
        differing_names = [
            name
            for name, data in expected.items()
            if client.read_file(f"/project/{name}") != data[:-1000] + b"header" + data[-994:]
        ]
    assert differing_names == []
