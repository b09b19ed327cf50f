"""A librados that would replace the mtimes of objects is refused."""

import pytest

from harness import faults


@pytest.mark.parametrize(("version", "expected_code"), [("17.2.6", faults.EXIT_REFUSED), ("17.2.7", 0)])
def test_plan_requires_a_library_that_keeps_mtimes(cluster, version, expected_code):
    cluster.fail_flushed_filesystem()
    cluster.environment["ceph_debug_version_for_testing"] = version
    message = cluster.run_nsrebuild("plan", expected_code=expected_code).stderr
    assert (f"librados {version}" in message) == (expected_code != 0)
