"""The deletion of an earlier job does not make `cleanup` depend on the filesystem's metadata objects."""

import pytest

from harness.golden import STATE_POOL


@pytest.mark.parametrize("job_numbers", [("1", "2"), ("2", "1")], ids=["ascending", "control"])
def test_one_key_deletes_both_jobs(start_cluster, job_numbers):
    cluster = start_cluster(cephx=True)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("plan", "--restart")
    capability = f"allow rwx pool={STATE_POOL}, allow rwx pool={cluster.metadata_pool} namespace=nsrebuild"
    key = cluster.create_key("state", "allow r", capability)

    for job_number in job_numbers:
        cluster.run_nsrebuild("cleanup", "--job", job_number, "--discard-audit-log", *key)
