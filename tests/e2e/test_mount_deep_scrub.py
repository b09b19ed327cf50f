"""Files that the mount has written survive a deep scrub, which stores their digests, and later use."""

import concurrent.futures
import os
import random

import pytest

from harness.mount import Mount, is_fuse_accessible
from harness.objects import format_object_name
from harness.process import wait_until
from test_append_after_truncate_size import assert_append_is_readable
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF, deep_scrub_object

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

CONTENT = b"a" * 1000
OBJECT_SIZE = 65536
LAYOUTS = {
    "plain": f"stripe_unit={OBJECT_SIZE} object_size={OBJECT_SIZE}",
    "striped": f"stripe_unit={OBJECT_SIZE} object_size={2 * OBJECT_SIZE} stripe_count=2",
}
PUNCH_HOLE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE


@pytest.fixture
def scrubbed_cluster(start_cluster):
    """Each pool has one PG. Only a replicated PG's deep scrub stores digests."""
    return start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)


def deep_scrub_data_pool(cluster):
    deep_scrub_object(cluster, cluster.data_pool, format_object_name(1))


def punch_hole(client, path, offset, length):
    descriptor = client.open(path, os.O_WRONLY)
    client.fallocate(descriptor, offset, length, PUNCH_HOLE)
    client.close(descriptor)


def read_without_crc_errors(cluster, paths):
    """The OSD never answers a read that fails its CRC check."""

    def list_crc_errors():
        logs = "".join(path.read_text(errors="replace") for path in cluster.directory.glob("log/osd.*.log"))
        return [line for line in logs.splitlines() if "full-object read crc" in line][:1]

    with concurrent.futures.ThreadPoolExecutor() as executor, cluster.mount_client() as reader:
        read = executor.submit(lambda: {path: reader.read_file(path) for path in paths})
        wait_until(lambda: read.done() or list_crc_errors(), "the reads end or fail")
        assert not list_crc_errors()
        return read.result()


@pytest.mark.parametrize("replaces_job", [False, True], ids=["one-job", "replaced-job"])
def test_append_to_a_file_that_ends_in_a_hole(scrubbed_cluster, replaces_job):
    cluster = scrubbed_cluster
    with cluster.mount_client() as client:
        client.write_file("/truncated", 3 * CONTENT)
        client.sync_fs()
        client.truncate("/truncated", 0)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    paths = ["/extended", "/shortened", "/renamed", "/truncated", "/punched"]
    with Mount(cluster, "--read-write") as mount:
        for path in paths:
            (mount / path).write_bytes(CONTENT * (2 if path == "/punched" else 1))
            if path in ("/shortened", "/renamed"):
                os.truncate(mount / path, 3 * len(CONTENT))
            os.truncate(mount / path, 2 * len(CONTENT))
        (mount / "renamed").rename(mount / "target")
        paths[paths.index("/renamed")] = "/target"
    cluster.recover_filesystem(*["--restart"] * replaces_job)
    with cluster.mount_client() as client:
        punch_hole(client, "/punched", len(CONTENT), len(CONTENT))
    deep_scrub_data_pool(cluster)

    for path in paths:
        assert_append_is_readable(cluster, path, CONTENT + bytes(len(CONTENT)))


def draw_offset(generator):
    return generator.randrange(6 * OBJECT_SIZE)


def write_model(content, offset, data):
    content.extend(bytes(max(offset - len(content), 0)))
    content[offset : offset + len(data)] = data


def truncate_model(content, size):
    content[:] = content[:size].ljust(size, b"\0")


def change_through_mount(generator, path, content):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb", 0) as file:
        for _ in range(generator.randint(1, 4)):
            offset = draw_offset(generator)
            if generator.random() < 0.4:
                file.truncate(offset)
                truncate_model(content, offset)
            else:
                data = generator.randbytes(generator.randint(1, OBJECT_SIZE))
                os.pwrite(file.fileno(), data, offset)
                write_model(content, offset, data)


def change_through_client(generator, client, path, content):
    operation = generator.choice(["append", "truncate", "punch", "none"])
    if operation == "append":
        append_through_client(generator, client, path, content)
    elif operation == "truncate":
        size = draw_offset(generator)
        client.truncate(path, size)
        truncate_model(content, size)
    elif operation == "punch" and content:
        offset = max(len(content) - generator.randint(1, OBJECT_SIZE), 0)
        punch_hole(client, path, offset, len(content) - offset)
        write_model(content, offset, bytes(len(content) - offset))


def append_through_client(generator, client, path, content):
    data = generator.randbytes(100)
    client.write_file(path, data, len(content))
    content.extend(data)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_histories_of_the_mount_and_a_client(scrubbed_cluster, seed):
    cluster, generator = scrubbed_cluster, random.Random(seed)
    contents = {f"/{name}/{index}": bytearray() for name in LAYOUTS for index in range(30)}
    with cluster.mount_client() as client:
        for name, layout in LAYOUTS.items():
            client.make_directories(f"/{name}")
            client.setxattr(f"/{name}", "ceph.dir.layout", layout.encode(), 0)
    for _incident in range(2):
        cluster.fail_flushed_filesystem()
        cluster.run_nsrebuild("plan")
        with Mount(cluster, "--read-write") as mount:
            for path, content in contents.items():
                change_through_mount(generator, mount / path, content)
        cluster.recover_filesystem()
        for change_file in (change_through_client, append_through_client):
            deep_scrub_data_pool(cluster)
            with cluster.mount_client() as client:
                for path, content in contents.items():
                    change_file(generator, client, path, content)
                client.sync_fs()
            actual = read_without_crc_errors(cluster, contents)
            assert [path for path in contents if actual[path] != contents[path]] == []
