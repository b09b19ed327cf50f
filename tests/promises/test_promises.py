"""Runs a short promise check on a local cluster. Then shows that each check fails on a falsified record."""

import shutil
import tempfile
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.mount import is_fuse_accessible
from harness.process import BUILD_DIRECTORY
from harness.tree import assert_no_problems
from promises import falsifications
from promises.main import CHECKS, parse_options, print_totals
from promises.record import load_record
from promises.rounds import Workload

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")


@pytest.fixture
def cluster():
    cluster = Cluster(ranks=2, osds=3, replicas=3)
    yield cluster
    cluster.destroy_cluster()


@pytest.mark.timeout(1200)
def test_promises_hold_and_each_check_can_fail(cluster):
    directory = Path(tempfile.mkdtemp(prefix="promises-", dir=BUILD_DIRECTORY))
    arguments = directory, "--conf", cluster.conf_path, "--lab-directory", cluster.directory
    print(f"The record is in {directory}, and is kept if the test fails.")
    Workload(parse_options(list(map(str, arguments)))).run_rounds()
    record = load_record(directory)
    print_totals(record)
    assert any(event["device_object_count"] > 0 for event in record.select_events("status"))
    for check in CHECKS:
        assert_no_problems(list(check(record)), check.__doc__)
    assert_no_problems(falsifications.list_undetected(record), "checks accept a falsified record")
    assert {check for check, _ in falsifications.FALSIFICATIONS} == set(CHECKS)
    shutil.rmtree(directory)
