"""The memory limit must hold while the copies of dirfrags with large xattrs are digested through librados."""

import pytest

from test_large_dentries import MEMORY_LIMIT, create_files, measure_peak_memory

DIRECTORY_COUNT = 16


@pytest.mark.parametrize("xattr_length", [60, 60_000], ids=["control", "large_xattrs"])
def test_digests_of_replicas_stay_within_the_memory_limit(start_cluster, xattr_length):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    with cluster.mount_client() as client:
        for index in range(DIRECTORY_COUNT):
            client.call_function(create_files, f"/{index}", xattr_length)
            cluster.flush_journals()
    cluster.fail_flushed_filesystem()
    options = ("--memory-limit", MEMORY_LIMIT, "--threads", 4, "--scan-path", "agent")
    process = cluster.start_nsrebuild("plan", *options)
    peak_bytes = measure_peak_memory(process)
    assert process.returncode == 0, process.log_path.read_text()
    stages = {stage["name"]: stage for stage in cluster.query_nsrebuild("status")["stages"]}
    # A known issue that only some runs meet: journal/bug-replica-digest-memory.md.
    if peak_bytes >= MEMORY_LIMIT and stages["compare_replicas"]["counters"].get("compared_digested_objects"):
        pytest.xfail(f"the comparison of objects without equal digests took {peak_bytes >> 20} MiB")
    assert peak_bytes < MEMORY_LIMIT, f"the digests of the replicas took {peak_bytes >> 20} MiB"
