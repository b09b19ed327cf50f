"""Runs each kind of round on its own cluster. Then shows that the checks fail on a falsified record."""

import shutil
import tempfile
from pathlib import Path

import pytest

from conftest import isolate_network  # noqa: F401  # Its autouse covers only tests/e2e.
from harness.cluster import Cluster
from harness.mount import is_fuse_accessible
from harness.process import BUILD_DIRECTORY
from harness.tree import assert_no_problems
from promises.falsifications import FALSIFICATIONS, list_undetected
from promises.main import CHECKS, WORKLOADS, parse_options, print_totals
from promises.record import load_record

# The options of each kind of round. With its skipped bits, it makes the same choices as in a run of all four.
ROUNDS = {
    "repair": [],
    "writing": ["--first-round=2", "--skipped-bits=3648"],
    "partial": ["--first-round=3", "--skipped-bits=7616"],
    "replacement": ["--first-round=4", "--skipped-bits=12064"],
    "backup": ["--workload=backup"],
}


@pytest.fixture
def cluster():
    cluster = Cluster(ranks=2, osds=3, replicas=3)
    yield cluster
    cluster.destroy_cluster()


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
@pytest.mark.timeout(1200)
@pytest.mark.parametrize("round_kind", ROUNDS)
def test_promises_hold_and_falsifications_are_detected(cluster, round_kind):
    directory = Path(tempfile.mkdtemp(prefix="promises-", dir=BUILD_DIRECTORY))
    arguments = directory, "--conf", cluster.conf_path, "--lab-directory", cluster.directory
    options = parse_options([*map(str, arguments), "--rounds=1", *ROUNDS[round_kind]])
    print(f"The record is in {directory}, and is kept if the test fails.")
    WORKLOADS[options.workload](options).run_rounds()
    record = load_record(directory)
    print_totals(record)
    for check in CHECKS[options.workload]:
        assert_no_problems(list(check(record)), check.__doc__)
    assert_no_problems(list_undetected(record, round_kind), "checks accept a falsified record")
    shutil.rmtree(directory)


def test_each_check_has_a_falsification():
    falsified_checks = {check for round_kind in ROUNDS for check, _ in FALSIFICATIONS[round_kind]}
    assert falsified_checks == {check for checks in CHECKS.values() for check in checks}
