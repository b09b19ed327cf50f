"""A journal that is read over a slow link must not be read by several copies of its task."""

import contextlib
import json
import os
import random

import pytest

from harness import damage
from harness.process import run_program

EVENT_COUNT, XATTR_BYTES = 1200, 30_000
LINK_RATE = "40mbit"
# The searches for clients and for the journal's end, the scan and the undo image each read it at most once.
# One further pass allows for all other reads.
MAX_PASS_COUNT = 5


def fill_journal(filesystem):
    generator = random.Random(0)
    filesystem.write_file("/file")
    for _ in range(EVENT_COUNT):
        filesystem.setxattr("/file", "user.data", generator.randbytes(XATTR_BYTES), 0)
    filesystem.sync_fs()


def read_sent_bytes(cluster):
    socket_path = cluster.directory / "run" / "osd.0.asok"
    counters = json.loads(cluster.run_tool("ceph", "daemon", socket_path, "perf", "dump").stdout)
    return counters["osd"]["op_out_bytes"]


@contextlib.contextmanager
def limit_loopback_rate():
    if os.readlink("/proc/thread-self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        pytest.skip("the rate limit needs a network namespace of this worker's own")
    command = f"tc qdisc add dev lo root tbf rate {LINK_RATE} burst 200k latency 50ms"
    result = run_program(*command.split(), expected_code=None)
    if result.returncode != 0:
        pytest.skip(f"the rate limit needs the queueing discipline tbf: {result.stderr}")
    try:
        yield
    finally:
        run_program(*"tc qdisc del dev lo root".split())


@pytest.mark.timeout(900)
@pytest.mark.parametrize("thread_count", [4, 1], ids=["idle-threads", "control"])
def test_slow_journal_is_not_read_by_copies_of_its_task(cluster, thread_count):
    cluster.mount_client().call_function(fill_journal)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    pool = cluster.open_pool(cluster.metadata_pool)
    journal_bytes = sum(pool.stat(name)[0] for name in damage.list_journal_objects(cluster, 0))
    initial_bytes = read_sent_bytes(cluster)

    with limit_loopback_rate():
        cluster.run_nsrebuild("plan", "--threads", thread_count, timeout=800)

    pass_count = (read_sent_bytes(cluster) - initial_bytes) / journal_bytes
    print(f"{thread_count} threads have read {pass_count:.1f} times the journal's size")
    assert pass_count <= MAX_PASS_COUNT, "the journal was read too often"
